# Reconnect storms

## Problem

On [separate machines](where-the-time-goes.md), a few seconds of saturation did not end. We guessed that a packet backlog makes every client dial every endpoint,
and that those dials keep up the backlog. The data shows two loops, and that guess covers only part of each.

| Run | Evidence | Reading |
|---|---|---|
| A zone killed, with TLS | 128,000 abandoned and 275,000 started handshakes for 125,000 players. With 250,000, the nodes lost only 20 links for lack of an acknowledgement | Clients' dials alone sustain it |
| A game of a million | 1,792 of the 1,930 lost links led to 8 of the 128 nodes. Three of those stayed saturated, and ended with 2 to 10 players. They had received 74 to 125 MB from other nodes; three ordinary nodes, 8 to 10 MB | Traffic between nodes takes part |

**The second loop is the refusals.** Replicas were placed evenly, three on each node. But 107 to 125 of the 127 other nodes lost their links to each of the eight, and 18 of the 39 nodes with saved metrics had no alarm, but
each closed over 150,000 connections with 4002 while they received 10 MB from other nodes. A gateway without a primary refused each join with a `move` that named a further node, and clients kept every
name. So the players of one slow shard came to dial all 128 nodes, and each of those probed that shard's replicas 40 times a second.

## Reproduction

`bench/reconnect-storm OUTPUT_DIRECTORY` runs five nodes and 5,000 players of `cuvette_250k` in a network namespace. Its loopback interface passes 35,000 packets a second,
with a queue of 3 s. The idle cluster needs 10,000. The trigger lowers the limit to a tenth for 8 s. The queue is `tbf` with a large overhead for each packet; the kernel had neither `netem` nor `prio`.

Without a fix, the queue still held 2.8 s of packets 56 s after the trigger. The clients had made 177,000 dials, and gateways had closed 6,800 connections as `primary_unreachable` and 3,100 as `no_standby`.
Those two counts about equal the 10,000 connections that existed. So the closes destroy the connections that could have resumed, and attempts that time out sustain the storm.

The zone kill adds `--tls --kill-zone --nodes 6 --trigger-percent 25 --packets-per-second 32000`. There the queue is often empty, and about three of four handshakes are abandoned.
All nodes share one queue, so neither case models a single saturated node.

## Design

A client may withhold a dial only for as long as the server waits for it. So the server decides, and only where a storm is possible: on a gateway with over 1,000 connections, and for 2 minutes after that.

| Change | Why no answer is lost |
|---|---|
| 1. A cut-off gateway's refusal names the same endpoints on every node. Unanswered probes, and all after 2 s of search, are 250 ms apart | The replicas are still named. These two apply at any size |
| 2. A `timeouts` frame extends the reply timeout from 1.5 to 30 s | The waits assume only that a client notices a missing frame. A gateway closes a connection that it cannot hear |
| 3. After a reset, the client awaits its promotion for 3.6 s | The primary waits 8.2 s instead of 4.6 s |
| 4. A cut-off gateway keeps its connections for 60 s, and holds a join for 5 s | Its pings stop, so its clients dial. After a node fault the primary waits 10.2 s, which covers a ping interval of 4 s. Connections with a longer interval are still closed |
| 5. It keeps pinging during an election | A majority of the replicas has said within 500 ms that no leader is out of reach |
| 6. While most pongs are 500 ms late, a gateway without a primary pings for 20 s after each 8.5 s without pings | It could lose one, and was [removed](#removed-pings-of-a-congested-gateway-without-a-primary) |
| 7. In such a congestion, a node accepts 50 connections a second for each loop | A backlog counts as delayed joins, which stops the timeouts |
| 8. Standby permits fall to 10 a second in an overload, and grow by 5 each second | A player without a standby keeps the long timeout |

Each gateway announces its timeouts and its longest ping interval to every replica. A new primary therefore knows them for a frozen node too. It used to assume its own node's interval, and could rule 6 s too early.

A node with under half the mean number of players is also refilled at twice the usual pace, where it was a quarter.

Clients of 0.4.0 gain from 1, 4, 5 and 7. They ignore the frame, and keep dialing after a connection has resumed.

## Measurements

All of these precede the removal of change 6.

Each figure is one run's dials, up to 56 s after the trigger. Two runs shared six cores of a host that lost 25 to 55% of its CPU time, so the latencies are invalid.

| | Packet limit | Zone kill |
|---|---|---|
| Before | 177,000; the queue never drained | 129,000, and still 1,400 a second; 54,000 abandoned handshakes |
| 1 to 4 and 7, with the small bucket | 134,000, 167,000 and 166,000 in three variants; never drained | 45,000; recovered |
| With 5 and 6 | 45,000; drained after 20 s | |
| All | 42,000; drained after 20 s | 35,000; drained after 8 s; 3,500 abandoned |

So 5 and 6 end the storm behind a packet limit. The other changes were not measured one by one, and this cluster is too small to show 1.
The last row's runs passed the history check. Their p99 ruling waits were 22 and 60 s, and one of the kill's 400 rulings hit the wall-time limit.

**On separate machines**, 250,000 players on 64 cores lost a zone in round 2, in one run of each version:

| Ruling wait p50 / p99 in s, by round | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| An early version, without 8 | 0.5 / 4.0 | 2.3 / 60.5 | 0.4 / 54.7 | 0.5 / 34.1 | 0.5 / 15.6 |
| All changes, and fewer receipts and pings | 0.4 / 3.3 | 3.0 / 50.8 | 0.4 / 35.5 | 0.4 / 17.6 | 0.4 / 12.8 |

In the first, clients reconnected 237,000 times, against 1.8 million with the dial budget. But the survivors stayed saturated between rounds by the handshakes of standbys, of which full nodes refused 113,000.
49 questions ended at the time limit. That led to change 8.

That run also **refused 13 eligible answers**, without a wrong winner. All were on one generator, whose VM lost 75% of its CPU time in that round. Its players are 2% of all, and their replies came 6 to 11 s late.
That matches the known limit of a stall that is too small for an alarm.

The second run passed the history check, with 221,000 reconnections and 11 questions at the time limit. **The storm has ended, but the waits are no shorter than with the dial budget.** 150 of round 2's 4,000 rooms waited
over 20 s. We suspected three causes. [The logs](where-the-time-goes.md#the-same-causes-with-250000-players) support the first and the last:

- A node that delays joins stops its timeouts, and some survivors led three shards with twice their players.
- A link that times out makes a primary presume blocked joins for up to 40 s.
- The returned zone got its shards back after 28 s, during open questions, which restarts their timeouts.

**On 32 cores, without a fault,** the early version did not finish three rounds, and the final one had a p99 of 40 s, where 228104ee had 8.9 s on other VMs. The paced accepts are not the cause: there were 51.
Of 272,000 abandoned handshakes, 264,000 preceded round 1. Those joins left 8.7% of the players on another node than their primary's, against 1%. The final run's VMs were also slower, and completed 1 of 40 warm-up rounds against 19.
But the early version's completed 17, so a regression is not excluded. Both commits need a run on the same VMs.

With these changes, [the game of a million](where-the-time-goes.md#the-sixth-question-for-separate-machines) made 2.4 million dials instead of 33 million. It finished, but lost answers.

## Wrong guesses

- **That pacing the accepts would do.** With an accept queue of 4,096 and a round trip of 5 s, the kernel still answers most SYNs, and the rest are retransmitted. Only a client that hears pings stops.
- **That the connection count could decide afresh.** Evicted standbys took a gateway below 1,000, and it then closed all the others.
- **That a verdict of congestion could lapse after 1 s.** A gateway without a primary sends no pings, so it has no samples when it needs them most.
- **That permits made standbys harmless.** On separate machines a handshake costs about 3 ms, not 1.2, so 200 a second saturated the survivors of a zone's loss.
- **That the first `tbf` bucket was large enough.** With 100 packets, a host that stole a third of the CPU time cut the limit by a quarter.

## The wait for a player without a standby

Their timeout starts with an unanswered ping, which a large gateway sent up to 4 s after an unanswered prompt. It now sends it at once, so in a 10 s window such a player costs 12 s from the prompt instead of up to 15 s.

The 11.2 s themselves stay. A client that tested its main connection whenever its standby was reset could be back in about 6.6 s. But a third of all clients would then dial on any delay in the second after a node's loss,
which is the storm's trigger. The target of 7 s in the round of a node's loss is therefore **missed**, and changes 3 and 4 move further rooms from 5 to 10 s.

## Removed: pings of a congested gateway without a primary

Change 6 kept clients from dialing from 8.5 to 28.5 s after their gateway lost the primary. We assumed that the primary presumes blocked joins for that long.
[A review](review-of-the-quiz-and-production-changes.md#lost-answers) showed that it need not, and that a faster player then loses.

| Option | Verdict |
|---|---|
| Ping only while the gateway hears its primary | **Chosen.** That removes change 6, which applied only to an overdue primary |
| Announce the congestion, and wait 20 s longer for that gateway's players | A congestion can begin with the partition, so every possible primary must acknowledge the announcement first. That needs a new node message, and a storm may block it. Not built |
| Always wait 37 s after the fault of a large node | A plain kill would cost that for each player who vanishes with it |

`WaitScenario` keeps two of the review's cases. These are the seeds in which the fastest player lost:

| After the partition of a congested gateway, for 12 s | With change 6 | Without |
|---|---|---|
| The other nodes block clients | 14 of 20 | 0 of 200 |
| The player's joins are held, and their standby stalls for good | 17 of 20 | 0 of 200 |

500 `LARGE_GATEWAYS` seeds from 500000 passed, also with the review's patch and `-Dcongested=true`. In that patch's 72 cases of 20 seeds, large gateways now never lose more seeds than small ones.
Both still lose a player in 12 cases, whose joins are held for longer than their timeout. That is an older [known issue](../../docs/known-issues.md#a-faster-player-loses-behind-an-overloaded-proxy).

**The cost is that the zone kill's storm persists.** We had guessed the opposite: that it would recover, and the storm behind a packet limit would not. Each figure is one run's dials on a busy host.

| `bench/reconnect-storm` | Packet limit | Zone kill |
|---|---|---|
| With change 6, before 251be203 | Not repeated | 43,000 and 46,000; recovered |
| Without, e9e603af | Not run | 223,000 and 222,000; **never drained** |
| And with 500 ms for a congestion, 87742044 | 55,000, 69,000 and 91,000; recovered | 207,000, 214,000 and 211,000; **never drained** |

The last row's runs passed the history check, once the script had removed the limit. Change 6 stays out, because it can lose a winner. The announced congestion above is the next option.
The runs on separate machines above had change 6. `experiments/reconnect-storm/drain-phase.patch` restores it.

## Rejected: a dial budget in the clients

It is `experiments/reconnect-storm/dial-budget.patch`. It ended the storm on loopback, but 6 of 10,000 simulation seeds then broke a promise.

1. **A dial budget** of 5, refilled every 11 s. It applies for 30 s after evidence that the service runs but is slow: a late frame, a slow handshake, or a refused or unanswered join. Silence alone limits nothing.
2. **An open attempt stays** until the budget can replace it.
3. **A gateway that is cut off keeps its welcomed connections** for 60 s. It sends them no pings, so their clients dial anyway.
4. **Probes slow from 25 to 250 ms** for a replica that has not replied, and after 2 s of search.
5. **A client adopts one refusal's endpoints** in each recovery.

### Its measurements

Each figure is one run's dials, up to 56 s after the trigger. Up to four runs shared six cores of a busy host, so the latencies exceed the generator's validity limit.
About 5,000 to 10,000 dials replace lost standbys.

| Packet limit | Dials | The queue |
|---|---|---|
| No change | 177,000; 144,000 in 40 s | Never drained |
| 3 to 5, without a budget | 131,000 in 40 s | Never drained |
| The same, and a delay of up to 7 s or 30 s after each failed attempt | 97,000 and 94,000 in 40 s | Still 0.8 and 0.9 s |
| 1 (refilled every 8 s) and 3 to 5 | 46,000, 36,000 | Drained after 16 and 12 s |
| That without 3 | 69,000 | After 24 s, and grew again |
| That without 4 and 5 | 45,000 | After 12 s: **no gain measured for 4 and 5**, which aim at large clusters |
| That without the need for evidence | 46,000 | After 12 s |
| That with the delay of 7 s | 44,000 | After 16 s |
| That refilled every 16 s | 35,000 | After 12 s |
| **The candidate** | 40,000, 39,000 | After 16 and 12 s. The first run ended at 252 dials a second, so the script's limit of 250 failed it |

| Zone kill | Dials | Abandoned handshakes | Dials a second at the end |
|---|---|---|---|
| No change | 175,000, 180,000, 165,000 | 55,000, 45,000, 50,000 | 2,100, 1,100, 990 |
| Refilled every 8 s, without 2, and without slow handshakes and moves as evidence | 71,000 | 9,300 | 1,200 |
| The candidate without 2 | 51,000 | 6,400 | 68 |
| **The candidate** | 55,000, 50,000 | 8,400, 4,000 | 249, 114 |

One run of the candidate in each table had the history check, and passed. Their p99 ruling waits were 44 and 46 s, and one of the kill's 400 rulings hit the wall-time limit.

On [separate machines](where-the-time-goes.md), 250,000 players who lost a zone now finished their rounds and passed the history check, in one run.
The recovery was slow: three rounds later the p99 wait was still 12 s.

### Why it failed

- **A longer backoff for each endpoint.** The cost is the wave to all five endpoints, and each round's burst starts a new recovery. The limit must outlast a recovery.
- **The budget does not prevent the first wave.** With a kill but no packet trigger, at 28,000 packets a second, the unchanged code recovered with 30,000 dials. Two earlier candidates made 47,000 and 54,000,
  because a later round's burst started a wave as the runs ended. With one run each, chance is not excluded.
- **The guarantee.** Seed 2671 lost a prompt, which led to change 2. Then 4,000 seeds passed, but 6 of seeds 20000 to 29999 failed: 21193, 25690, 26355, 26461, 27015 and 27632. The unchanged code was not run on that range,
  and they replay on e2e7750 with the patch. In the three traces read, faults overlap on several nodes, and a client with an empty budget dials late or dials a failed node.

We chose 11 s because the server waits for 7 s of backoff and 8.2 s of allowance after a long fault, and a slow link joins in 3.6 s. That was wrong twice.
A new primary assumes a fault of only 0.5 s, and the one dial may reach a failed node.

## A killed node, before and after

Commits 5b974276 and 64b4bced alternated on one 32-core VM, to see whether the changes to timeouts and pings moved the wait after a kill. `node_loss_30k` had six nodes on 12 cores,
and `slow_link_failover` three on 3 cores. A show ran beside them, on separate cores.

| Ruling wait in the kill's round, ms | 5b974276 | 64b4bced |
|---|---|---|
| `slow_link_failover`, median of the killed node's rooms | 524, 508 | 549, 531 |
| `node_loss_30k`, p99 of all rooms | 10,895, 10,920 | 10,633, 10,928 |
| Median of the killed node's rooms | 708, 590 | 569, 573 |
| Their mean | 946, 873 | 1,103, 1,221 |
| Their p99 | 5,317, 5,218 | **10,633, 10,822** |

The p99 of the killed node's rooms doubled. That fits the longer timeout of a player who vanishes while told not to dial, but the cause was not isolated.

Commit 57212082 had 10,625, 10,732 and 10,838 ms, and we found no safe way back. A primary cannot tell a killed node from one behind a firewall that refuses connections, whose clients see no reset and need the 10.2 s.
Even with a reset, change 3 makes it 8.2 s, which is over the target of 7 s.

The host was contended, and the first run of each commit exceeded the measurement's timeout of 185 s without a report. The other runs passed the history check.
The generator's own p99 lag was 8 to 20 ms in `slow_link_failover` and 50 to 142 ms in `node_loss_30k`, so small differences are noise.

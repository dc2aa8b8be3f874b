# Where the time goes with 250,000 players on 32 cores

## The question for separate machines

One 32-core machine cannot hold 32 server cores, their load generators and 500,000 TLS sockets. So nobody had seen 250,000 players on
32 cores. With `cuvette_250k`, TLS, standbys and three zones: which resource runs out first, in which phase, on which
machines, and what happens when a zone dies in the burst? The smallest cluster is the 32 server cores, and one four-core generator for
each 5,200 players.

## Method

`bench/machines --tls --zones 3`, with two-core AMD EPYC VMs as servers and 48 four-core generators. Each column is one run of 3 or 4 rounds.

- A process may open 20,000 files. With standbys, 16 machines therefore need two nodes each, with `-XX:ActiveProcessorCount=1`.
- The network is a tunnel in user space on the same cores. It is nearly all of `other` in the report, and counts as sending.
- A saturated VM gets 1.5 of its 2 cores; the rest is reported as stolen.
- CPU shares come from `/proc/stat` and the nodes' `/proc/PID/stat`, every 100 ms, over all servers.
- The generators' own p99 lag was 12 to 15 ms, above their validity limit of 10. That is small beside these figures.

**The limit.** The minimal server, with 7,812 players on each core of the same machines, took 12 µs for each player in its process and 49 µs
on the machine (median of 14 machines; 36 to 58). On 32 cores that deliver 24, that is 250,000 × 49 µs / 24 = **510 ms** for prompts, answers
and rulings, without TLS, and half of that on 64. The players themselves need 420 ms, which overlaps with it. No server can give a lower ruling wait than the
oracle, which knows who has vanished: 56 ms at the median and **502 ms** at p99. A server that does not know waits 2 s for such a player.

## Before the work on capacity (commit e88e14b6)

Three times are those at which half, 90% and all of the servers had finished, in ms after the scheduled question (median of the rounds).

| | Limit | 32 cores | 32 cores, no standbys | 64 cores | 64 cores, a zone killed |
|---|---|---|---|---|---|
| Result | | **Collapsed in round 1** | Passed | Passed | **Never recovered in 200 s** |
| 250,000 joins, s | | 151 | 33 | 53 | 51 |
| Ruling wait p50 / p99, ms | 56 / 502 | | 541 / 4,948 | 468 / 24,838 | |
| Prompt lag p50 / p99, ms | | | 504 / 4,694 | 194 / 7,954 | |
| Service lag p50 / p99, ms | | | 302 / 1,210 | 198 / 1,203 | |
| Honest winners flagged | 0.9% | | 11% | 7.1% | |
| Every room opened | | | 241 / 403 / 705 | 236 / 3,396 / 4,064 | |
| Every room's median player prompted | 230 | | 2,923 / 4,394 / 6,301 | 1,312 / 4,068 / 7,977 | |
| Half of the rooms answered | | | 1,913 / 2,611 / 4,058 | 945 / 1,186 / 1,591 | |
| Half of the rooms ruled | 510 to 930 | | 2,712 / 3,353 / 4,823 | 1,352 / 1,672 / 2,310 | |
| Every room ruled | | | 6,083 / 8,508 / 9,093 | 12,903 / 24,316 / 25,516 | |
| Computing: the node in user space | | 22% | 18% | 15% | |
| Sending: the node in the kernel + the tunnel | | 12 + 41% | 12 + 39% | 10 + 35% | |
| Waiting for the disk | | 0% | 0% | 0% | |
| Waiting for the hypervisor | | 24% | 23% | 15% | |
| Waiting for players and timeouts | | 1% | 7% | 25% | |
| Those shares cover | | the first 4 s | 0.4 to 4 s | the first 3.4 s | |
| Busy between rounds | | 45%, then saturated | 25% | 23% | 23%, then saturated |

The limit of the prompts is their share of the 510 ms (11 of the minimal server's 24.5 µs on loopback). That of the rulings lies between the 510 ms and their sum with the players' 420 ms.

**The machines are busy, mostly with packets.** On 64 cores a player causes 26 TCP segments in the 2 s of a burst, where the minimal server needs
3 and their acknowledgements, and 3.9 in each idle second. Idle connections alone take 45% of the 32 cores, of which 75% are available.

**Why the last ones were last.**

| Run | Cause |
|---|---|
| No standbys | A slower machine. The same one was last to prompt in every round, with the median's number of players. The minimal server's client had also lost a round against it |
| 64 cores | Waiting. In round 1, 102 rooms on 19 primaries waited 12 to 44 s, and each had a silent player. No fault was injected: the burst's overload selected the timeouts of an outage. 65 rooms then opened round 2 late, most by 24 s. One machine also lost 39 to 45% of its time to the hypervisor |
| 32 cores | Overload that sustains itself. After round 1, 11 of the 32 nodes counted as slow although all were saturated, so their players were moved to the others. Each move is a TLS handshake. Clients timed out and dialed again, until each generator had 20,000 sockets for its 5,200 players |
| A zone killed | The same saturation, and again every generator ran out of sockets |

The joins show that loop too: one node with 7,800 players counted 22,843 started and 46,893 abandoned handshakes, and 5,534 moves, before round 1.

So the order of work is: break that loop; keep slowness from selecting the timeouts of an outage; send fewer packets; and only then save instructions.
We had expected CPU time in the burst to come first, because it does on loopback, where a packet costs far less and nothing is saturated.

## The second question for separate machines

Rebalancing, standby dials, pings and alarms have changed. The overload loop needs the cost and the loss of packets, which loopback lacks. Is it gone on
the same cluster, also when a zone dies?

It was not, at commit 890c5378, which had standby permits, fewer pings and the first brakes on rebalancing. The 32 cores still saturated for good in round 1, although no
generator ran out of sockets. With half the players, a killed zone left the machines saturated for over 40 s, and 39,000 players were moved meanwhile. Two runs were
wasted: the generator waited for standbys that a busy node withheld, and our timeout cut off a history check.

## The third question for separate machines

One machine holds a game of 100,000 players. With a million real connections on 128 nodes, how long does it take from the last seal to each
player's rank, and does a round with a killed node keep every promise? The file limit sets the size: 8,000 players with standbys for each node.
Part of the same cluster then repeats the 250,000 with prompt pacing and slower rebalancing.

## After the first work on capacity (commit 228104ee)

This adds prompt pacing, slower moves in a busy cluster, and alarms that no longer extend other shards' timeouts. The VMs are new ones of the same kind, and each column is one run. So
the gains below are those of all changes together, and include the luck of the machines.

| | Limit | 32 cores | 64 cores | 64 cores, a zone killed |
|---|---|---|---|---|
| Result | | Passed | Passed | **Not recovered after 280 s** |
| 250,000 joins with standbys, s | | 146 | 67 | 55 |
| Ruling wait p50 / p99, ms | 56 / 502 | 557 / 8,905 | 405 / 3,441 | |
| Prompt lag p50 / p99, ms | | 1,619 / 7,868 | 213 / 2,191 | |
| Service lag p50 / p99, ms | | 308 / 2,152 | 161 / 834 | |
| Answers in the peak 300 ms | | 65,000 | 152,000 | |
| Honest winners flagged | 0.9% | 2.1% | 2.8% | |
| Every room opened | | 259 / 475 / 815 | 152 / 243 / 348 | |
| Every room's median player prompted | 230; 115 on 64 cores | 4,736 / 7,337 / 8,888 | 1,003 / 2,025 / 2,950 | |
| Half of the rooms answered | | 1,945 / 3,872 / 5,310 | 959 / 1,423 / 1,995 | |
| Half of the rooms ruled | 510 to 930; 420 to 675 | 2,758 / 4,957 / 5,948 | 1,303 / 1,792 / 2,673 | |
| Every room ruled | | 10,379 / 10,939 / 19,850 | 3,910 / 4,953 / 6,105 | |
| Computing: the node in user space | | 19% | 16% | |
| Sending: the node in the kernel + the tunnel | | 12 + 44% | 11 + 39% | |
| Waiting for the disk | | 0% | 0% | |
| Waiting for the hypervisor | | 24% | 19% | |
| Waiting for players and timeouts | | 2% | 15% | |
| Those shares cover | | 0.5 to 4 s | 0.2 to 2 s | |
| Busy between rounds | | 38% | 26% | 23%, then saturated |

The 32 cores refused 263 seats; we did not trace why. The generators' p99 lag was 3 ms there, and 7 ms beside the 64 cores.

**The last ones had the median's players, and no idle time.** On 32 cores a different machine was last in each round, so all are saturated. On 64 cores one machine was last in five of eight cases, so it was slower.

**What stands in the way of twice the limit.** On 64 cores a player costs the machine 338 µs in the 2 s of a burst, against the minimal server's 49: 140 in the node, and 198 in the
tunnel. The same 2 s cost 131 µs when idle. So even a node that computed nothing would miss the target here, until it sends fewer packets. On loopback, player sockets have 10.9 segments in a burst and
1.05 in an idle second, against the 26 and 3.9 that a machine counted here. The difference is [the tunnel's own packets](packets.md).

### A million players

`show_million.json` without TLS, on 128 two-core servers (**256 cores**) and 96 four-core generators. **It failed.**

| | |
|---|---|
| 820,000 joins with standbys | 68 s |
| Prompt lag of question 1, p50 / p99 | 279 / 1,532 ms, while the last of 200,000 further players joined |
| Window's end to each rank | **184 s**, against a target of 5 |
| Last seal to each rank, p50 / p99 | 124 / 366 ms, against a target of 1 s |
| Reconnections | 33 million |
| Closes with 4002 | 5.3 million |
| Links between nodes that timed out | 1,930 |

The nodes were saturated from the first prompt on, and never played the other three questions in time. The ruling came after the generator had stopped playing, and the check
reported 4 violations: the ruling was missing when the host read it, and later questions were not opened. So no rank was compared with a full sort, and the round with a killed node was not reached.

The merge is not the problem. The loop of dials is: clients add connections faster than saturated nodes can admit them, and those packets delay the nodes' own traffic. It is the next thing to fix, before any CPU time.

## The fourth question for separate machines

A candidate that bounds the dials ends the storm behind a packet limit on loopback. Is that model right: do the 64 cores recover from the loss of a zone with it?

Partly. With the patch in `experiments/reconnect-storm`, one run finished and passed the history check, which no run with a killed zone had done. It is still far from the target of 7 s:

| Round | 1 | 2, with the kill | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Ruling wait p50 / p99, s | 0.4 / 2.8 | 3.2 / 55.6 | 0.4 / 33.1 | 0.4 / 23.3 | 0.4 / 12.4 |
| Busy just before the round | 26% | 24% | 68% | 68% | 56% |

Twelve questions ended at the time limit, and clients reconnected 1.8 million times. Nodes refused 100,000 standbys. In round 5 the busiest node still had twice its share of players, and 35% of the players were not on their
primary's node. The survivors have 1.5 times the players, and so too few sockets for their standbys. We suspect that the slower moves then delay the refill of the returned zone.

## The fifth question for separate machines

Gateways now hold connections and joins in place of refusing them, and nodes count their packets by kind. Do the 64 cores recover from the loss of a zone
without a dial budget? And which packets make up the 26 segments of a player's burst, which loopback does not show?

The first candidate holds connections. The second also grants standby permits slowly after an overload, and sends [fewer packets](packets.md). Each column is one run of 250,000 players
with TLS in three zones; each candidate had its own set of VMs. The phases are the medians of the rounds, in ms until half, 90% and all of the servers had finished.

| | 64 cores and a zone killed: first | The same: second | 32 cores, no fault: second |
|---|---|---|---|
| History check | **13 eligible answers refused** | Passed | Passed |
| Ruling wait p99 by round, s; the kill is in round 2 | 4.0, 60.5, 54.7, 34.1, 15.6 | 3.3, **50.8**, 35.5, 17.6, 12.8 | **52.2, 45.2, 14.6** |
| Prompt lag p99 by round, s | 2.4, 8.3, 46.7, 45.4, 29.5 | 2.1, 10.2, 37.2, 27.1, 19.5 | 24.4, 39.1, 33.8 |
| Reconnections | 237,000 | 221,000 | 819,000, mostly during the first joins |
| Questions at the time limit; refused seats | 49; 304 | 11; 353 | 11; 1,143 |
| Honest winners flagged | 19% | 14% | 14% |
| Every room opened | 210 / 432 / 474 | 221 / 301 / 555 | 19,640 / 35,374 / 44,603 |
| Half of the rooms ruled (limit on 64 cores: 420 to 675) | 1,459 / 1,957 / 3,204 | 1,205 / 2,229 / 3,268 | 6,332 / 11,974 / 19,415 |
| Every room ruled | 4,532 / 5,882 / 13,985 | 3,518 / 4,766 / 5,838 | 39,561 / 55,341 / 64,507 |
| Until the prompts: computing, sending, stolen, idle | 17, 44, 22, 17% | 18, 43, 19, 20% | 23, 51, 25, 1% |

The disk took 0%. The first candidate's run on 32 cores had not finished three rounds after 195 s.

**The storm is gone, but the recovery is as slow as with the dial budget.** Reconnections fell from 1.8 million to 0.2. The survivors have no CPU time to spare, which stops their wait clocks, and
three rounds later 30% of the players were still remote. The last servers had the median's players, and either no idle time or half of their time stolen.

The 13 refused players shared one generator, whose VM had 75% of its time stolen in that round. So 2% of each node's players stalled on both connections, which is a [known issue](../../docs/known-issues.md#a-faster-player-loses).

**The 32 cores were far worse than at 228104ee, and we have not shown why.** Nine nodes lost players to others during the TLS joins, against one then, and stayed saturated. These VMs were also slower before any player
joined: they completed 1.2 warm-up rounds against 19. A regression is not excluded; that needs both commits on the same VMs.

## The sixth question for separate machines

The million's logs showed that each refusal named another node, so that the players of one slow shard dialed all 128. Gateways now hold those connections. Does the million finish, with every rank checked, also with a killed node?

**It finishes, but it fails its check.** This is one run of commit 2832d40d on the third question's cluster, with three questions scheduled 30 s apart. One node was killed, and restarted 11 s later.
The players' histories and the generators' logs were lost. So the players' figures are the check's summary, and all causes come from the servers' logs and metrics.

| | Commit 228104ee | Commit 2832d40d |
|---|---|---|
| Questions ruled in time for the check | 0 of 4 | 3 of 3, one at the time limit |
| Wrong winners | Unchecked | 0; both honest winners were flagged |
| Eligible answers refused | Unchecked | **2,052** |
| Violations | 4 | **32**, among them missing prompts and replies |
| Dials to reconnect | 33 million | 2.4 million |
| Links between nodes that timed out during play | 1,930 | 1 |

| | Question 1, in a spike of 200,000 joins | 2, with the kill | 3 |
|---|---|---|---|
| Opened after its schedule, s | 0 | 13 | 59 |
| Window's end to the last seal, s; the target for the ranks is 5 | **32** | **66** | **44** |
| Opening until half / 90% / all of the servers had sealed, s | ? / ? / 42 | ? / ? / 76 | 34 / 41 / 54 |
| Last seal to each rank p50 / p99, ms | 588 / **16,261** | 209 / **2,175** | 656 / **1,326** |

| Share of all servers' CPU time, % | Computing | Sending: kernel + tunnel | Disk | Stolen | Waiting |
|---|---|---|---|---|---|
| The first second of question 1 | 12 | 10 + 43 | 1 | 25 | 9 |
| Its first 4 s | 15 | 8 + 39 | 1 | 16 | 21 |
| The 60 s from its opening | 10 | 5 + 29 | 0 | 12 | 42 |

The timelines follow the schedule, so they miss the later openings. A show's history has no phases for each server.

### Why half-idle machines took so long

**The shards waited for players, not for CPU time.** A show needs all 128 seals, and a shard awaits a player who keeps reconnecting for 29.4 s from the opening. In question 3, the first of 125 servers
sealed after 29.3 s, and 102 between 31 and 37 s. That fits this budget, plus the time for which their clocks stood. No metric names the budget as a cause, so it is an inference.

| Question | Why the last shard was last |
|---|---|
| 1 | Probably a handover. n79 had half of its time stolen, and counted as slow after 9 s. A handover waits only 15 s for an open question, so its shard moved after 26 s, which restarts all timeouts. The successor's longest wait, 41.5 s, matches the question's length |
| 2 | A handover. The kill came after 22 s. The restarted node got its shard back after 50 s, again at the 15 s limit. A new budget would have ended after 79 s, so the shard reached the time limit. It was the only one |
| 3 | The restarted node presumed a fault until its limit, and sealed as `unconfirmed`, 10 s after all others. Which fault is not traced. Two slow nodes also handed over after 26 s; their successors sealed after 37 and 44 s |

| Suspect | Data |
|---|---|
| Stolen time | **Yes, on a tenth of the servers.** In those 60 s, 13 lost 30 to 52%, against a median of 9%. Only n79 was under 10% idle; its gateway paused for 62 s in all, the median one for 3 s |
| An uneven join spike | No. After it, each node had 7,708 to 8,272 players |
| Rebalancing | Too late to help. The report's "3.08 times its share" is n79, with 8,078 players and a share cut to 32%. Players move only between questions, so it lost its shard but kept its players |
| The file limit | Only on four nodes that shared shards with the killed one. They refused 2,925 connections and closed 4,905 standbys. The median node had 16,500 of 20,000 files |
| The show's root, the control leader | No. They were 50% and 29% idle in the first 30 s. The control group had one election, as question 3 opened |
| Streams between all nodes | No. They carried 11 million frames after the first joins, against 64 million writes to players. 16 million of those writes were `progress` |
| Garbage collection | No. At most 1.3 s of pauses on a node in the whole run |

After the play, 1,164 bulk links timed out, most of them on ten nodes. That is not traced.

### The lost answers

The report's "136 connections" of one player are dials, including those that never left the generator. One recovery dials up to eight endpoints, and repeats that. A primary learns only of a join that arrives.
So it counts a player as away whose connections are silent and whose dials are stuck, however many there are.

**The data points at some of the generators, or at their tunnels:**

- For 1,460 of the 2,052, the generator itself held the player's dials for over 1 s of the last 8.2 s, as in [an earlier case](../bugs/dial-backlog.md).
- Workers postponed 459,792 hedges, which they do only when they read their sockets 250 ms late. The last two runs of 250,000 players postponed none.
- Gateways closed 121,000 connections for unanswered pings, where vanishing players explain about 31,000. The median node closed 956, and the quarter with the least stolen time 954.
- Alarms and players' timeouts do not follow a server's stolen time either: the correlations are within 0.04. 127 of the 128 nodes refused late answers.
- 1,699 connections were closed with 4004, as happens without a join within 10 s. Four fifths were on four nodes, three of them the control members that every lost client dials.

One generator has 1% of the players, which is too few for an alarm. So this is the [known limit](../../docs/known-issues.md#a-faster-player-loses) of a small stall, and a real proxy with 1% of the players could cause it too.

**Our guess at the cause is the workers' file limit.** Each had 10,600 sockets, and may open 20,000. A lost player opens up to seven more, so a quarter of a worker's players exhaust it. `WorkerSizing` asks for 192 workers
without faults, which we had, and for 574 with faults. A saturated event loop or stolen time would look the same from the servers. The median generator was 26% busy, which says nothing of the worst.

**We found no server fault that loses these answers, and cannot exclude one** for the other 592. No gateway closed a connection as `primary_unreachable` or `overloaded`. Two mechanisms can delay a join without stopping a timeout:
the refusals of a full node, and paced accepts on another node than the primary's. The client then still has other endpoints, and the median node paced only 139 connections, or 3 s of them.
But every node paced some. 22 consecutive late pongs count as a congestion, and one stalled worker can send a node 40.

### The same causes with 250,000 players

These are the second candidate's runs of the fifth question. With the killed zone, 155 rooms of round 2 had a wait of over 20 s. The times are from the opening.

| Suspected cause | 64 cores and a zone killed | 32 cores, no fault | A million |
|---|---|---|---|
| A handover during open questions | **Yes.** All 11 shards returned after 28 s. 70 of the rooms were theirs, and were ruled after 40 to 59 s | No. None during the rounds, although leaders changed 43 times during the joins | **Yes**, in all three questions |
| A link's timeout presumes blocked joins | No. The five timeouts were on bulk links, and only priority links count | No. Both were on bulk links | One, in question 3 |
| Nodes that lead several shards | **Probably.** Four of the nine nodes that took over shards ruled their own rooms after 51 to 70 s. Both nodes with three shards were among them. Survivors that took over none needed at most 32 s | No. All machines were saturated, and 18 of the 32 primaries had such rooms in round 1 | No node led three |

### What to change next

The gains are estimates. Rows 2 to 5 [were built later](handovers-and-open-questions.md). A run of a million costs 145 core-hours, so it should follow 1 to 3.

| | Change | Expected gain | Reproduction on one machine |
|---|---|---|---|
| 1 | Give each generator six workers, and save the workers' logs and CPU usage before the histories | Tells whether the answers are lost in the generator | Run `show_one_game` with an open-file limit of 1.9 times a worker's sockets, and stop one worker for 4 s. Repeat it with a high limit |
| 2 | An optional handover waits for the questions that were open when it became due, in place of 15 s | Question 2 might have had a winner, after about 52 s. But the survivors of a zone's loss then lead extra shards for longer, so measure that too | Kill and restart a primary early in a 30 s window. Its successor logs the handover before the ruling |
| 3 | Count the end of the budget as its own cause in `fairbuzz_player_timeouts_total` | Confirms or refutes the inference above | A scenario test in which one player keeps reconnecting |
| 4 | Send `progress` less often as a wait grows | Up to a quarter of the writes to players, and of the generators' reads | Count those writes during the join spike of `show_one_game` |
| 5 | Require late pongs for some time before a congestion | No paced accepts on healthy nodes | Give `CongestionMonitor` 40 late pongs at once, among timely ones |
| 6 | Run 228104ee and the current commit on the same 32 cores | Settles the possible regression of the fifth question | None: it needs the tunnel's cost |

Even then the target of 5 s stays out of reach while one reconnecting player in a million may hold the show for 19.4 s after its window. A shorter budget would lose more answers. The host can close the question.

## The seventh question for separate machines

On 32 cores the p99 wait was 8.9 s at 228104ee and 40 s later, on other VMs. Is that a regression, or were the VMs slower? One machine cannot tell, because the tunnel's cost saturates the servers.
The smallest cluster is the first question's, with both commits in turn. 228104ee and 890c5378 were rebased before they reached the history; 409914ed is the nearest commit to the former.

**The VMs were slower; it is no regression.** These are one run each, on the same VMs and in this order. Both passed the history check. The limit is the first question's: 510 to 930 ms for half of the rooms, and a p99 wait of 502 ms.

| | Commit e9e603af | Commit 409914ed |
|---|---|---|
| 250,000 joins with standbys, s | 174 | 184 |
| Ruling wait p50 / p99, s | 0.57 / **44.6** | 0.66 / **55.9** |
| The p99 by round, s | 48.7, 44.9, 16.7 | 60.1, 56.0, 30.5 |
| Prompt lag p50 / p99, s | 3.8 / 40.9 | 6.9 / 56.1 |
| Questions at the time limit, of 12,000; refused seats | 28; 1,183 | 96; 1,782 |
| Honest winners flagged | 5.3% | 10.4% |
| Half of the rooms ruled: s until half / 90% / all of the servers | 6.4 / 10.2 / 24.4 | 9.6 / 18.7 / 35.4 |
| Every room ruled | 20.6 / 68.0 / 71.4 | 66.0 / 76.5 / 78.3 |
| Until the rooms were open: computing, sending, disk, stolen, waiting | 22, 54, 0, 23, 1% | 21, 55, 0, 23, 1% |
| Busy before a round | 63% | 70% |

The last machines had the median's players and no idle time. One was last in all rounds of the first run, and another in most of the second, so neither is simply a slower machine.
Almost the same code gave 8.9 s on other VMs, which were 38% busy between rounds. So 32 of these cores are past the knee, where the speed of the VMs changes the wait fivefold. The wrong guess was that the defenses against
storms had cost capacity.

## The eighth question for separate machines

Changes 2 to 5 of the sixth question are built, and one defense against storms has been removed since the last loss of a zone. Do the 64 cores still recover from it, and does the wait fall now that handovers
wait for open questions? The cluster is the fifth question's.

If they do: are the million's 2,052 refused answers the generators' fault or the service's? That decides whether the release has a wrong result. It needs the sixth question's cluster, with six workers on each generator.

### The loss of a zone

One run of commit cbcfdae2 passed the history check, but recovered more slowly than the fifth question's second candidate. The [ninth question](#the-ninth-question-for-separate-machines) has its figures.
Round 1, before the kill, had a p99 wait of 2.8 s against the oracle's 502 ms.

| Round 1 | ms until half / 90% / all of the servers | Computing, sending, disk, stolen, waiting since the row above, % |
|---|---|---|
| Every room opened | 232 / 295 / 399 | 22, 58, 0, 17, 2 |
| Every room's median player prompted (limit: 115) | 1,760 / 2,250 / 2,897 | 18, 52, 0, 19, 11 |
| Half of the rooms ruled (limit: 420 to 675) | 1,585 / 2,301 / 2,765 | Within the row above |
| 90% of the rooms ruled | 2,514 / 2,974 / 3,883 | 15, 39, 1, 6, 40 |
| Every room ruled | 3,861 / 4,763 / 4,985 | 14, 33, 1, 1, 50 |

The last machines had the median's players, and 2 to 4% idle time. After the kill, the longest waits were on survivors that led two shards and had no idle time, while the restarted nodes were half idle.

### A million, with six workers on each generator

**The first attempt never played.** All 576 workers asked one node for their tokens, 1,000 in a request. Some requests exceeded the host client's timeouts, which ended the run. For the second attempt, the generator's
timeouts were 90 s for an attempt and 300 s for a call; that patch is not kept. The attempt cost 40 core-hours, and we had not tried 576 such clients on one machine first.

| One run of commit cbcfdae2 | Question 1, in a spike of 200,000 joins | 2, with the kill | 3 |
|---|---|---|---|
| Opened after its schedule, s | 0 | 0 | 55 |
| Scheduled end of the window to each rank p50 / p99, s; the target is 5 | 18.9 / 20.4 | 74.3 / 75.0, at the time limit | 94.2 / 95.4 |
| Last seal to each rank p50 / p99, s | 0.9 / 2.4 | 0.3 / 1.0 | 1.4 / 2.5 |
| Answers refused as `late` | 193 | 967 | 11 |
| The servers' 2 s from the schedule: node, tunnel and other, stolen, idle, % | 26, 41, 18, 15 | 18, 42, 20, 20 | Not open yet |

Every rank equaled that of a full sort. The 32 violations of the sixth question are gone, and the eligible answers that were refused fell from 2,052 to **203**. The check excused another 225 for the generator's own lag.
Clients reconnected 690,000 times, against 2.4 million. A show's history still has no phases for each server.

**The refusals come from starved generators.** All late answers of questions 1 and 2 are from one of the 96 generators, whose VM had 42 to 55% of its CPU time stolen in the samples before question 2. The other 11 are from a second one, with up to 28%.
Three further generators lost over a third of their time and no answer, so stolen time alone does not explain it. In the examples of the report, an answer was written 10 s after the opening and got its reply after 31 s, while the player's dials
waited in the generator. One generator has 1% of the players, which raises no alarm. So this is the [known limit](../../docs/known-issues.md#a-faster-player-loses) of a small stall, and a real proxy could cause it too.

**The last shard was last because of a starved server.** n23 had almost no idle time, and its share was cut to 10%. It handed its shard to n48 during question 1, took over the killed node's shard in question 2, and lost that again.
The only time limit was on n48. `fairbuzz_player_timeouts_total` counted 1,442 ends of a reconnect budget, which supports the sixth question's inference that reconnecting players hold the show.

## The ninth question for separate machines

In that run the survivors led the killed zone's shards for up to 75 s, and recovered more slowly than before. Does a handover that waits for open questions cost more than it gains when the primary is saturated?
One machine cannot saturate survivors through a tunnel. Both variants run in turn on the same 64 cores.

**It costs more than it gains.** These are single runs of commit cbcfdae2, with 250,000 players and a zone killed in round 2. The first column repeats the eighth question's run.

| A handover waits | For open questions, up to 120 s; other VMs | 15 s | For open questions, up to 120 s; the same VMs |
|---|---|---|---|
| Five rounds played after, s | 170 | 189 | **Not after 278**, when 33 of 48 generators had finished |
| Shards returned after the kill, s | 33 to 75 | About 27 to 33 | About 40 to 90 |
| Ruling wait p99 by round, s | 2.8, 68.0, 60.4, 48.0, 32.8 | 3.4, 67.4, 56.3, 42.2, 35.1 | No report |
| Questions at the time limit | 142 | 165 | |
| Reconnections | 481,000 | 938,000 | |
| History check | Passed | Passed | Not reached |

A saturated primary's timeouts stand still, so its questions stay open, and it keeps the shard that saturates it. The evidence is one pair of runs. So a handover now waits beyond 15 s only for
[a long answer window](handovers-and-open-questions.md). That form did not run on separate machines; for this workload's window of 600 ms it is within a second of the middle column's.

Both finished runs are worse than the fifth question's 50.8, 35.5, 17.6 and 12.8 s, with 221,000 reconnections and 11 time limits. So handovers were the wrong guess for the long waits. The likely cause of the difference is
[the removed defense](reconnect-storms.md#removed-pings-of-a-congested-gateway-without-a-primary), whose removal also makes a storm persist on one machine. The VMs differed too, so the runs do not separate those two.

### What to change next

1. Let a congested gateway announce itself to every possible primary, so that the removed defense is safe again.
2. Refill a returned zone faster. Three rounds after the kill, its nodes had a third of their players, and some survivors twice theirs.
3. Raise an alarm for a stall of one network origin, such as a proxy, however few players it has.

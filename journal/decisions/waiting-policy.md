# The waiting policy

## Problem

On `cuvette_62k`, the p99 wait from a room's last honest input to its ruling was 1.2 s in 0.3.0 and 11.5 s in 0.4.0; an oracle that knows who has
vanished has 0.5 s. One silent phone made a 10 s question last 20.7 s, and a closed tab held a buzz for 7 s. The cause: on one connection, a player who has gone
and a proxy that stalls look the same, so 0.4.0 waited for a whole reconnect in both cases. Seven of its rules could be disabled without failing any of 1,000 seeds.

## Options

A separate model of clients, TCP backoff and 22 faults compared these policies before anything was built. Each cell has 20,020 rooms of 62 with a 600 ms window.
In each round 0.5% of players vanish, 0.5% close the tab, 0.1% crash, and 0.2% each reload, lock the phone or change networks; those rates are assumptions.

| Policy | Mean / p99 wait, ms | Wrong winners in 44,000 rooms with a fault |
|---|---|---|
| 0.4.0 | 2,091 / 11,436 | 0 |
| A fixed 3 s | 623 / 3,180 | 4,717 |
| A standby alone | 655 / 6,363 | 4,222 |
| Canary connections | 636 / 6,361 | 1,248 |
| A display lease | 1,302 / 11,436 | 4 |
| An alarm, 3 s, no standby | 367 / 2,669 | 3 |
| **A standby and an alarm** | **307 / 2,078** | **1** |
| Oracle | 165 / 501 | 0 |

- **Canaries** do not cross the data center's uplink. A 5 s outage there changed 977 of 2,000 winners, and beside the alarm they saved none.
- **A lease** saved no time, added 43% to the frames, and turned late answers into missed questions.
- **Not awaiting a closed page** saved 24 ms of the mean, and made a reloading player lose.
- **A timeout of 1 s** changed 71 of 20,020 winners when handoffs took 900 ms each way. Hence 2 s.
- **The alarm without a standby** is `client.offer_standby: false`. It halves the sockets, but a stall of fewer connections than an alarm needs can cost their answers.

The model also predicts a cost: on the worst cellular traces, which exceed the promised link delay, wrong winners rose from 20 to 101 of 10,010.

## Design

A gateway reports a connection whose probe is unanswered for 300 ms. If no main connection responds, the primary has all of the player's connections pinged, and
sends the open prompt to the standby. Each gateway times its own probe. The player is gone once every probe has timed out, and one of those nodes
heard other players meanwhile. `WaitPolicy` has the table of states.

It departs from the model in these points:

| The model | Built | Why |
|---|---|---|
| The primary counts silent players for each shard, and an alarm selects 11.2 s | Each node counts its own, and an alarm stops the probe's clock | Only a gateway knows how far it has read its sockets, and its stoppable clock existed. A false alarm of 1 s costs 2 s, not 9 s. A lasting stall still reaches the close and a whole reconnect |
| A timeout ends after a later round trip on that node | The same clock stops while the node hears nobody | No second mechanism |
| 2 s from the first probe | Not before the ordinary deadline, up to `max_link_delay_ms` | An answer given at the end of a 2.9 s outage has met little delay, and is within the promise |
| Every frame is hedged after 300 ms | Or after 1.25 base round trips and 100 ms | A steady 900 ms link would be hedged, and perhaps flagged, in every question |
| 2 s plus 6 round trips for a closed page | 15 round trips | A 2 s handoff during a reload on an 80 ms link needs up to 3.2 s, and the load checker calls that answer eligible |
| A node fault selects the long timeout | 4.6 s if the standby is silent too; 8.2 s if the node is frozen | One join on a 900 ms link, in case the standby was dead unnoticed |
| Any standby counts | Not one that predates a new main connection, until it responds | A client that changes networks abandons both sockets without a close |
| Clients without a standby lose 0.4.0's wait for blocked joins | They keep it | A proxy that holds new connections for 20 s after a kill would take their wins |

Deleted: the count of pending handshakes, the learned share of silent connections, sampled overdue pings, the departure times of clients, the series of resets, and
two of the shard's six clocks. One cap now limits every presumed fault, and a ruling that it ends is `unconfirmed`.
The wall-time limit covers two windows, because a prompt that a fault repeats starts the window again.

**The code did not shrink.** The aim was half the lines. The classes that decide waits had 2,000 lines and have about 2,400, now with the standby, the hedge, progress and
the list of awaited players. Most of `ShardMonitor` exists for clients without a standby, and could go with them.

## Wrong guesses

- Two resets at once first got the whole 8.2 s, since a crash seemed rare and a proxy's worker may hold both sockets. But waits are weighted by room size: at 0.1% of crashes,
  59 of the 64 waits over 3 s in `real_departures_62k` were crashes, and its p99 was 6.1 to 6.9 s. They now count like a closed page, unless there was a fault in the last 8.2 s.
- Honoring a spiked link's 3 s allowance seemed to threaten the p99. Counted from the first unanswered frame rather than from the hedge, it affects under 1% of waits.
- The closed page's round trips first came from control pings. A proxy can answer those itself, which made a 900 ms link look fast: after a network change, its player lost
  in 3 of 4 runs of a regression case. They now come from the script's pongs, and a client that closes in order to dial again is assumed to be on a slow network.
- The alarm first compared silent connections with all of a node's. Between questions only a part has been probed when the first timeout ends, so stalls of up to 5% of the players
  gave a slower, verified winner. It now also compares with the main connections probed in the last 1.5 s: stalls of 4 and 5% were awaited in 10 of 10 runs, and of 3% in 6 of 8.
- 4.6 s after a node fault assumed that the client had seen a reset. With a frozen node and a stalled standby, 20 of 32 players on 900 ms links lost; with 8.2 s, none.
- Awaiting a vanished player for the whole window kept their seat present, so a new primary took them for a sign of blocked joins, and waited 45 s. Such seats are now logged as departed.
- A join that a stall had held counted as hearing a client, and ended an outage. Only a round trip does now.
- With standbys disabled, the primary first probed gateways of 0.4.0, which cannot read that message. A model review of the version checks found it.

[A separate review](review-of-replaced-tests-and-limits.md#limits) argues which of the remaining cases no rule can decide.

## Results

Waits in ms on real processes, with default settings. No run had a wrong winner or refused an eligible answer. These runs were made while the rules above were still being
corrected; [docs/performance.md](../../docs/performance.md) has the latest ones.

| Workload | Runs | This policy | 0.4.0 | Target |
|---|---|---|---|---|
| `cuvette_62k`, p99 | 3 | 1,872 to 1,879 | 11,575 | 2,200 |
| `cuvette_62k`, mean; the oracle has 197 | 3 | 349 to 351 | 1,330 | 394 |
| `departures_62k`, p99 | 3 | 2,148 to 2,210 | 11,657 | 3,000 |
| `real_departures_62k`, p99 | 3 | 10,715 to 10,961 | | 3,000: **missed** |
| `quiz_10s_20k`, p99 | 1 | 541 | | 2,500 |
| `slow_link_failover`, median of the killed node's rooms | 1 | 493 | 4,058 | 1,500 |
| `slow_link_freeze`, the same | 1 | 1,905 | 5,568 | 2,500 |
| `node_loss_30k`, p99 of the fault's round | 3 | 5,005, 10,928 and 10,945 | 11,600 | 7,000: **missed** |

With TLS, `cuvette_62k` had a mean of 351 and a p99 of 1,874; with `client.offer_standby: false`, 421 and 2,548 (one run each).
In virtual time, `fairness policies` on `mobile_handoffs` went from a mean of 831 to 267, where the oracle has 167.

**The miss on `real_departures_62k`** came from false alarms. [alarm-census.md](alarm-census.md) has their cause and the alarm that replaced this one.

**The miss on `node_loss_30k`** is a vanished player whose standby was on the killed node. Their main connection alone proves nothing, so they get 11.2 s. A shorter timeout
would lose the answer of a player whose only connection is stalled, because that client needs up to 6.5 s on a fast link to notice and rejoin.

### Flags on slow links

`slow_link_failover` flagged 66 of 180 honest winners, every one on a 900 ms link, against 8 to 17 with 0.4.0. The first guess, that those players are hedged and lose their round-trip
bound, was wrong: 543 of 549 such answers came on the main connection, with a usual round trip of 220 ms. The load generator caps a link at 220 ms until the player's standby has joined,
and the server keeps the shortest sample for one or two minutes. Without that cap, 14 winners were flagged, and 10 with a frozen node. The cap also shortens the frozen node's median
to 1,255 ms, so the table has the runs without it. The generator now caps the delay only until the first welcome; on a trace with
a long stall, that can postpone round 1.

### Simulation

Players now keep standbys, reload, and close with each code. `WaitScenario` scripts 21 faults, and 20 mutations of the policy each fail one of them.
The probe's restart at an opening had no mutation, and was later deleted.

The target of no lost answer in 100,000 fresh seeds is **missed**: seeds 6,000,000 to 6,099,999 at commit c3cf392a lost three, and violated no other check.

| Seed | Faults | Why the room ruled |
|---|---|---|
| 6047780 | Every node stalls for 84 s, with two clients | Only one player was seen to be lost, so the outage was presumed for 40 s |
| 6061137 | A stall of 4.3 s holds a standby and all new connections, while the main connection's node is paused and the leader changes | The standby's timeout selected 4.6 s, which a 900 ms link missed by 1 s |
| 6078533 | Every node stalls for 73 s, while one drains, a thread of the primary is paused, and the primary then stops | The primary logged that its clients had departed, so its successor presumed the outage for only 40 s. Why it did is not traced |

Earlier runs of about 200,000 seeds on earlier commits found several of the wrong guesses above. They also had five violations of other checks. Four are not traced: two
missed flags and an unverified round trip on disturbed links, and a usual round trip 52 ms too low. The checker now exempts the fifth, a reply that a dead process owed to an idle standby.

The checker was then narrowed, so that it exempts only stalls too small for an alarm. Of seeds 7,000,000 to 7,024,999 it failed one, 7001113: a stall of a whole node's uplink and a separate
stall of one player's standby overlapped. Why that node's alarm did not hold the room is not traced.

[lost-answers-in-rare-seeds.md](../bugs/lost-answers-in-rare-seeds.md) traces and fixes these four.

### A browser test that met the limit

A test behind a load balancer stalled all of a page's open connections, and expected its player to win. It passed only while the standby had not joined yet; with the standby, the player lost in
2 of 2 runs. That is the stated limit, and it shows what the limit means: a NAT that drops its entries just before a buzz, on a 900 ms link, costs a win that 0.4.0 kept.
The test now uses a page without a standby.

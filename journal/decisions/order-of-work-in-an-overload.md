# The order of work in an overload

## Problem

At 250,000 players, release 0.5.0 had a p99 wait of 45 s after the loss of a zone, and three more rounds were spoiled. With half the machines it did not recover.
A node should shed work in this order, last first: answers and rulings, seated players' joins, prompts, new seats, standbys, moves.

[Permits](standby-permits.md) and [extended timeouts](reconnect-storms.md) were built after that run. We first measured what still feeds an overload with them.

## Method

Six TLS nodes in three zones share some cores of one busy 32-core machine, and play `cuvette_62k`, scaled, with a round every 20 s. Two nodes are killed 300 ms into round 3, and start 30 s later.
Every node's metrics and threads were sampled every 2 to 4 s. **Each row is one run.** The generator's p99 lag was 30 to 55 ms in the runs where we noted it, unless the row states more, so only seconds are meaningful.
No run had a violation or a wrong winner.

## What was wrong in commit 4c9a8ba2

| Observation | Cause |
|---|---|
| With 30,000 players on 4 cores, almost no handshake was abandoned, and the nodes never saturated | The storm of main connections is gone: a third of the players promote a standby |
| But 11% of the players lacked a standby 20 s later, so round 4 waited 11.4 s | Half of the first dials went to the other dead node, and the next permit took 8 s. One node had 9,600 players to serve at 400 a second |
| With 45,000 players, the survivors refused 750 standbys a second for as long as the zone was down | The permits' rate ignored their outcome |
| 40% of the handshakes of a saturated mass join were standbys | A loop with under 1,000 players did not pace them |
| 1,650 moves in the 10 s after the kill | The balancer returned players to their new primaries at once |
| After a freeze, nobody had a new standby for 40 s | A client notices a frozen standby after up to 21.5 s, and then waited 30 s for a proxy's sake |

## Changes

1. **A permit names working nodes,** and omits those whose link has just failed. It also replaces the client's own delay, and a standby that the server has lost.
2. **The rate follows the outcomes:** 0.5 a second more for each standby that arrives within 1 s and five round trips, up to 600, and 0.75 less for each that does not.
   A client may have standbys turned off, so a miss counts only if it had one before, or if the node is full.
3. **A permit needs spare time:** the loop must have waited for events for 30% of the last 200 ms. That is wall time, so it includes the kernel and the hypervisor.
4. **After an overload, a loop paces from 200 players.**
5. **Moves come last:** none for about 20 s after a node's loss, except to a nearly empty node, and none from a loop whose players wait for permits.
6. **A hedge waits for a network queue of up to 2.2 s,** not 0.7 s.

## Measurements

p99 ruling wait of each round, in seconds. "Before" is commit 4c9a8ba2. The later runs also contain changes to the waiting rules.

| Load | Version | Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|---|
| 30,000 players on 4 cores | Before | 101 | 2.7 | 2.7 | 15.4 | **11.4** | 2.5 | 3.2 |
| | Changes 1 to 4 | 101 | 2.6 | 3.3 | 11.0 | 3.3 | 2.7 | 3.1 |
| | 1 to 5 | 211 | 2.9 | 3.0 | 10.9 | 3.8 | 2.8 | 3.1 |
| | All, on contended cores: generator lag 311 ms | 212 | 3.7 | 3.0 | 20.8 | 11.4 | 3.3 | 3.4 |
| | All; generator lag 147 ms | 213 | 2.9 | 3.0 | 11.0 | 3.7 | 2.8 | 3.1 |
| | All, on contended cores: generator lag 337 ms | 214 | 2.9 | 3.3 | 17.3 | 3.6 | 2.9 | 3.1 |
| 45,000 on 3 cores | Before | 102 | 3.1 | 2.5 | 15.2 | 11.7 | 15.1 | 11.4 |
| | 1 to 4, and the pause of 5 | 102 | 3.4 | 3.3 | 17.4 | 11.5 | 12.7 | 3.1 |
| | 1 to 5 | 211 | 3.4 | 3.6 | 15.2 | 11.4 | 11.6 | 11.9 |
| | All, on contended cores: generator lag 349 ms | 212 | 8.8 | 4.2 | 25.8 | 11.5 | 12.6 | 12.0 |
| | All | 213 | 3.4 | 3.4 | 16.0 | 11.4 | 14.7 | 3.4 |
| 20,000 on 1 core | Before | 103 | 29.5 | 26.3 | 25.4 | 13.9 | 17.5 | 46.9 |
| | 1 to 4 | 103 | 9.0 | 7.4 | 34.3 | 26.9 | 11.1 | 47.5 |
| 24,000 on 3 cores; the zone freezes for 30 s | Before | 104 | 2.7 | 2.6 | 11.1 | **17.6** | 43.3 | 2.6 |
| | All | 104 | 3.7 | 3.2 | 11.1 | 3.4 | 42.9 | 2.8 |
| | All, and a later fix for connections that died in a pause | 104 | 3.4 | 2.9 | 13.1 | 3.5 | 42.6 | 2.9 |
| 30,000 on 4 cores; all nodes restart | 1 to 4, and the pause of 5; generator lag 190 ms | 105 | 2.6 | 2.7 | 57.3 | 18.4 | 13.1 | 11.3 |
| | All; generator lag 85 ms | 105 | 2.8 | 2.9 | 45.5 | 15.8 | 11.3 | 3.0 |

None of these had a ruling at the time limit. Two more runs shared their generators' cores, lagged by 0.9 and 2.5 s, and are invalid. The second had 5 such rulings, and the first waited 33 s in round 5.

The changes were not all measured one by one, but each has a count of its own:

| Change | Count | Before | After |
|---|---|---|---|
| 1 and 2 | Time until 99% of 30,000 players have a standby again | 32 s | 14 to 18 s |
| 1 | The same after a freeze | 55 s | 18 s |
| 2 | Standbys that full nodes refused in the 40 s after the kill | 16,000 | 7,500 to 13,400 |
| 3 and 4 | Time until 20,000 players have joined one saturated core | 56 s | 36 s |
| 5 | Moves in the 20 s after the kill | 1,650 | 0 |
| 6 | Hedges among 1,500 players behind a queue of 2 s, in virtual time | 1,056 | 127 |

## What the remaining waits are

- **The fault's round cannot meet a limit of 10 s.** One player in 1,000 vanishes in each round, and two thirds of those lose a connection with the zone. They are awaited for 10.2 or 11.2 s, and their rooms hold 7% of the players.
- **The 11 s with 45,000 players** are players without a standby: four nodes with 20,000 descriptors each cannot hold 90,000 connections.
- **The 43 s after a freeze** follow the thaw. A few connections of players who have long gone remain on the resumed node, and their timeouts look like a fault.
- **On one core,** the changes helped the joins and the first rounds, but not the fault's round. Each of the 12 event loops has a twentieth of a core there, and a cold node that takes a shard back stalls it.
- `/metrics` replied within 3 s on kept-alive connections in the zone kills in which we checked it, also on one core. After a restart of all nodes it took up to 7.7 s.

## Not changed

| Lead | Why |
|---|---|
| Longer time slices for handshakes | They starved only during a burst of answers, which is the intended order. Between bursts, the gateway threads spent their time on them |
| A handover waits for the successor's warm-up | A cold node stalled after a handover only when six nodes shared one core. It would still be cold after its 6 s |
| Rebalancing standbys | Survivors keep theirs after a zone returns. An idle standby costs one ping in 20 s and is the first to be evicted, whereas moving it costs a handshake |
| Other fallback nodes for each client | Their purpose is to outlast all other endpoints. Dialing them later could cost a win, and with six nodes no gain can be measured. The lists matter only when clients dial every endpoint |
| A budget for the dials of main connections | [It lost answers](reconnect-storms.md#rejected-a-dial-budget-in-the-clients). So the storm behind a saturated network remains: `bench/reconnect-storm` with a killed zone made 199,000 dials, and never drained |
| Fewer rechecks of silent connections | We guessed that their 10 ms polls saturate a gateway in a mass stall. With 1,500 stalled connections in virtual time, a longer interval saved 1 of 68 clock readings for each: stopped clocks schedule no polls |

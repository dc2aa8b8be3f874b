# The order of work in an overload

## Problem

At 250,000 players, release 0.5.0 had a p99 wait of 45 s after the loss of a zone, and three more rounds were spoiled. With half the machines it did not recover.
A node should shed work in this order, last first: answers and rulings, seated players' joins, prompts, new seats, standbys, moves.

[Permits](standby-permits.md) and [extended timeouts](reconnect-storms.md) were built after that run. We first measured what still feeds an overload with them.

## Method

Six TLS nodes in three zones share some cores of one busy 32-core machine, and play `cuvette_62k`, scaled, with a round every 20 s. Two nodes are killed 300 ms into round 3, and start 30 s later.
Every node's metrics and threads were sampled every 2 to 4 s. **Each row is one run.** The generator's p99 lag was 35 to 55 ms unless stated, so only seconds are meaningful.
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

RESULTS

## Not changed

| Lead | Why |
|---|---|
| Longer time slices for handshakes | They starved only during a burst of answers, which is the intended order. Between bursts, the gateway threads spent their time on them |
| A handover waits for the successor's warm-up | A cold node stalled after a handover only when six nodes shared one core. It would still be cold after its 6 s |
| Rebalancing standbys | Survivors keep theirs after a zone returns. An idle standby costs one ping in 20 s and is the first to be evicted, whereas moving it costs a handshake |
| Other fallback nodes for each client | Their purpose is to outlast all other endpoints. Dialing them later could cost a win, and with six nodes no gain can be measured. The lists matter only when clients dial every endpoint |
| A budget for the dials of main connections | [It lost answers](reconnect-storms.md#rejected-a-dial-budget-in-the-clients). So the storm behind a saturated network remains: `bench/reconnect-storm` with a killed zone made 199,000 dials, and never drained |
| Fewer rechecks of silent connections | We guessed that their 10 ms polls saturate a gateway in a mass stall. With 1,500 stalled connections in virtual time, a longer interval saved 1 of 68 clock readings for each: stopped clocks schedule no polls |

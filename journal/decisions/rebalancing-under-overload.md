# Rebalancing must not feed an overload

## Problem

The first run of `cuvette_250k` with TLS and standbys on 32 cores never finished. The balancer was one part of the loop:

- Its 250,000 joins took 151 s, and the 16 nodes whose metrics were saved made 106,000 moves before round 1.
- Every machine was saturated, with lags from 52 to 715 ms around a median of 250. Yet 11 of 32 nodes got a share of 24 to 56%, and about
  45,000 players moved to nodes that were just as full. Each move is a TLS handshake, and each remote player costs time on two nodes.

## Causes and changes

| Cause | Change |
|---|---|
| A mass join was a growth of 3% in 2 s. One that handshakes limit grows by 1.3% | A growth of 16 players for each node counts too |
| A plan did not know whether its receivers were queueing handshakes | A node reports that it delays joins, and then receives nobody for 8 s. If half of the nodes do, only those with under half the mean count receive |
| A plan gave any node 1,500 joins in 2.5 s, which with TLS is more than a core | With TLS, 300 for each event loop |
| "Slow" was 1.5 times the median lag. On saturated machines, lags differ threefold by chance | Above a median of 100 ms, it is 5 times the median |
| Any number of nodes could be slow | At most one in eight, the slowest first |
| Excess players went to nodes that lagged as much | A node that lags by over 100 ms takes them only from one with twice its lag |
| A window with a burst's few stragglers replaced its lag. On 64 cores, 16 of 32 nodes reported under 30 ms in a round with a median service lag of 200 ms, and two ordinary nodes then counted as slow | A window with under a quarter of the last sample's answers is discarded |

Returns to the primary stay allowed on a node that lags, because they remove work.

With all of these, a zone was killed under 125,000 players and came back after 10 s. Refilling it made 39,000 of the 275,000 handshakes that followed, while every machine was saturated.
So moves now run at a quarter of their pace while half of the nodes delay joins or lag by over 100 ms. **That last rule has only a unit test.** Its price is that the
survivors keep the extra players four times as long. A node with under half the mean number of players is [now exempt](reconnect-storms.md#design).

## Rejected

- **The machine's CPU load as the signal.** It would see a network stack that runs outside the process. But on a machine that others share, or with
  nodes pinned to a few of its cores, it says nothing about the node's own cores.
- **No moves at all while half of the nodes are busy.** That was the first version. After the loss of a zone, the survivors are busy and the restarted nodes empty,
  and moves are the only way out.

## Measurements

Four TLS nodes on one core, 12,000 players of `cuvette_250k` with standbys, six rounds. One run each, side by side; both passed the history check.
The second lacks the last row of the table and the lower pace.

| | Before | After |
|---|---|---|
| Moves by the end of the joins / in all | 832 / 901 | 0 / 365 |
| Handshakes abandoned / refused | 1,575 / 1,499 | 380 / 462 |
| Service lag p99 by round, ms | 714, 704, 798, 563, 536, 495 | 687, 726, 665, 449, 629, 449 |

This cluster did not collapse before the change either, so it shows the moves and not the loop. The changes were not measured one by one.
`LoadBalancingTest` and `LoadMetersTest` have a case for each rule except the lag of a receiver.

## Cost

With TLS, a one-core node gets its players back after a restart at 50 a second, and a two-core node at 100, instead of 250.
In a cluster that is overloaded anyway, a node with under 5 times the median lag keeps its share.

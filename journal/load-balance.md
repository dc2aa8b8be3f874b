# Keeping the load even

## Problem

One machine in 64 holds over 1% of the players, so the worst machine is the p99. Release 0.2.0 placed rooms by count and never
moved anything. A rolling restart left three nodes with 701, 199 and 0 connections, added nodes got no rooms, and a node
with 1/16 of a core kept its share.

## Design

The control leader already had a heartbeat from each node every second. That now carries the node's connections by shard, its
lag and newly issued tokens, and the reply carries move orders. So there is no new timer or periodic message, and an answer
costs nothing more. Of the alternatives, only the first was built.

| Choice | Alternative | Why |
|---|---|---|
| Move sockets, and a leader only off a very slow node | Several shards for each node, whose leaders move | See the measurements |
| Place rooms by the shard's seats, tokens and expected sizes | By the node's connections | Once the shards are equal, every player can be on their primary, and no remote stream remains |
| Plan from counts by gateway and shard; the gateway picks the rooms | A stored home for each room | No state to replicate. A lost order or a new control leader costs one plan |
| The existing `move` frame, and never a close | A new frame | Clients of 0.2.0 follow it, and one that ignores it loses nothing |
| Lag: the sum of the stage timers' means in a burst, against the cluster's median | CPU time for each player, known before round 1 | The slow machines lost their time to the hypervisor. Fixed costs would also make a relieved node look slower still. The price is two slow rounds |
| A node fills to 1.08 times its share, and sheds above 1.12 | Equal counts | A remote player costs CPU time on two nodes |
| A slow node is retried after 2 minutes, doubled at each relapse | Restoring it as soon as its lag is normal | Its lag is normal because it has fewer players |

## Measurements

16 two-core servers, 16 four-core generators, 62,500 players in 1,000 Zipf rooms with the links of `cuvette_250k`, rounds 12 s
apart. After round 3, real-time busy loops take half of both cores of one server (`bench/machines --throttle-after 3`).
Every run passed the history check. The network is a tunnel on the same cores, and the generators' own p99 lag was 7 to 17 ms.

| Cluster | Variant | Service lag p99 in rounds 1 to 3, ms | From round 4 | CPU in 2 s, burst / idle, ms | Winners flagged |
|---|---|---|---|---|---|
| 1 | **Moving sockets** | 248, 231, 158 | 113, 71, 87, 79, 62, 136, 113 | 499 / 124 | 1.8% |
| 1 | 4 shards for each node, moving leaders | 76, 204, 69 | 167, 165, 142, 193, 159, 144, 76 | 614 / 172 | 2.9% |
| 1 | No rebalancing | 339, 107, 663 | 494, 662, 539 | 509 / 124 | 3.9% |
| 1 | Java floor | 133, 301, 239 | 841, 83, 53 | 263 / 96 | |

Cluster 1 was never undisturbed: in each run, one or two other machines were slower than the throttled one, and not always the
same ones. So the p99 columns do not rank the variants; CPU time does. Four shards cost 23% more in a burst and 39% more at
idle, on every node and at all times. They also move load in steps of a quarter, which left the busiest node at 1.24 times
its share, against 1.10. They do relieve the slow node's rooms better, because the primary leaves too: those rooms' p95 was
54 to 89 ms from round 7, against 73 to 193. `experiments/shards-per-node` has the code.

The generator creates rooms empty, and then their tokens. The busiest node had 1.05 times its share before round 1 and 1.02
before round 2; with 250,000 players on 64 servers, 1.12 and 1.02, and then under 0.1% of the players were remote.

With three local nodes and 1,500 players, 0.8% were remote 11 s after a rolling restart. Clients of 0.2.0 dial their least
recently used endpoint, not the named one, so they need several moves: 48% were remote at the end of a rolling upgrade, 9%
after 22 s, and 3% after 33 s. Neither run lost an answer.

## Wrong guesses

- **The first limit was too cautious.** It was twice the median plus 20 ms in two consecutive bursts, and cluster 1 ran with it.
  On 64 servers it marked none of the three that held 56% of the tail, because stolen time is irregular: one had 67 ms, then
  under 30, then 88, at medians of 21 to 26. It is now 1.5 times the median plus 15 ms, in two bursts of three.
- **A move is not free once it has finished.** The close of the old connection started a reconnect allowance, so a player who
  vanished in the next seconds held a large room for 7 s. That close now counts as planned.
- **A move cannot always avoid a question.** The server only predicts a room's next opening, from its last interval. A join
  that overlaps a question keeps the old connection, and so its answer, but the round trip then counts from the opening.

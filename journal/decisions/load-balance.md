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
Every run passed the history check. The network is a tunnel on the same cores, and the generators' own p99 lag was 6 to 20 ms.

| Cluster | Variant | Service lag p99 in rounds 1 to 3, ms | From round 4 | CPU in 2 s, burst / idle, ms | Winners flagged |
|---|---|---|---|---|---|
| 1 | **Moving sockets** | 248, 231, 158 | 113, 71, 87, 79, 62, 136, 113 | 499 / 124 | 1.8% |
| 1 | 4 shards for each node, moving leaders | 76, 204, 69 | 167, 165, 142, 193, 159, 144, 76 | 614 / 172 | 2.9% |
| 1 | No rebalancing | 339, 107, 663 | 494, 662, 539 | 509 / 124 | 3.9% |
| 1 | Java floor | 133, 301, 239 | 841, 83, 53 | 263 / 96 | |
| 2a | **Moving sockets** | 71, 66, 72 | 69, 58, 97, 147, 65, 171, 80 | 417 / 102 | 2.9% |
| 2a | No rebalancing | 82, 63, 63 | 542, 171, 193, 361, 148, 152, 372 | 413 / 107 | 2.1% |
| 2b | **Moving sockets** | 114, 104, 66 | 73, 62, 88, 54, 130, 85, 82 | 409 / 102 | 3.1% |
| 2b | 4 shards for each node | 111, 186, 108 | 298, 187, 87, 122, 96, 143, 64 | 521 / 150 | 2.0% |
| 2b | **Moving sockets** | 62, 67, 66 | 161, 61, 108, 202, 91, 76, 111 | 420 / 105 | 3.3% |
| 2b | 4 shards for each node | 103, 110, 104 | 151, 59, 190, 65, 72, 75, 65 | 556 / 162 | 3.3% |
| 2b | Java floor | 148, 69, 63 | 91, 126, 166, 92, 112, 148, 95 | 255 / 91 | |

Clusters 2a and 2b ran a later commit with another seed. Cluster 1 was never undisturbed: other machines were at times slower
than the throttled one.

**A throttled machine.** The goal was 1.5 times the undisturbed p99, about 67 ms, from the fifth throttled round. In rounds 8 to
10 of the three runs on cluster 2, the median was 85 ms, but three of the nine rounds missed it. In each of those, the largest
part of the tail was on another node, which twice had lost over 1.5 s of 4 s to the hypervisor. Nothing here reacts to one burst.

**Sockets or leaders.** Once the load has moved, their p99 is alike, and four shards halve the p50 (11 against 22 ms on cluster 2).
But they cost 23 to 32% more CPU time in a burst and 39 to 54% more at idle, on every node and at all times. On cluster 2 their
undisturbed p99 was higher, and they marked five or six nodes as slow, against one or two. `experiments/shards-per-node` has them.

**Flags.** Runs with moves had 1.8 to 3.3%, and runs without 2.1 and 3.9%, so these cannot show whether moves add any.

**A rolling restart** of cluster 2a took 5 minutes, with rounds 20 s apart and no lost answer. Before the second round after it,
97% of the players were on their primary. The p99 was 70, 62 and 68 ms before, 55 to 266 during, and 102 and 101 in the two
rounds after, which misses the goal of 1.25 times; the run ended before the third. One server lost 1.8 s to the hypervisor in
both rounds, and its restart had reset its slow mark. The node that restarted last led a third of the second round's tail. Of
21,000 rulings, 24 took over 4 s, and one 25 s. That question was open when its primary began to stop; probably a draining node
pauses the wait for a lost player, while its handover waits up to 15 s for that question. The code has both rules, and the new
primary's allowance adds about 9 s; the case was not reproduced. Two remedies were not built. Accepting joins until the handover
would leave players unmoved if a supervisor kills the node early. Running the allowance during the drain would drop the rule that
one endpoint of the player is known to work.

The generator creates rooms empty, and then their tokens. The busiest node had at most 1.08 times its share before round 1
and 1.03 before round 2; with 250,000 players on 64 servers, 1.12 and 1.02, and then under 0.1% of the players were remote.

With three local nodes and 1,500 players, 0.8% were remote 11 s after a rolling restart. Clients of 0.2.0 dial their least
recently used endpoint, not the named one, so they need several moves: 48% were remote at the end of a rolling upgrade, 9%
after 22 s, and 3% after 33 s. Neither run lost an answer.

## Wrong guesses

- **The first limit was too cautious.** It was twice the median plus 20 ms in two consecutive bursts, and cluster 1 ran with it.
  On 64 servers it marked none of the three that held 56% of the tail, because stolen time is irregular: one had 67 ms, then
  at most 30, then 88, at medians of 21 to 26. It is now 1.5 times the median plus 15 ms, in two bursts of three.
- **A move is not free once it has finished.** The close of the old connection started a reconnect allowance, so a player who
  vanished in the next seconds held a large room for 7 s. That close now counts as planned.
- **A move cannot always avoid a question.** The server only predicts a room's next opening, from its last interval. A join
  that overlaps a question keeps the old connection, and so its answer, but the round trip then counts from the opening.

## The thresholds of release 0.6.0

`REMOTE`, `LAG` and `SHARE` are columns of `fairbuzz status`. [Rebalancing under overload](rebalancing-under-overload.md) has the reasons for the slower paces.

| Situation | Response |
|---|---|
| A room is created | It gets the shard with the fewest seats, tokens and expected players. Pass `expected_players` if you create rooms long before their tokens |
| Players are on another node, as after a restart (`REMOTE`) | Up to 250 a second return to each node; with TLS, 50 for each event loop |
| Players are joining en masse, or a node has just delayed joins | Nobody moves; or nobody moves to that node |
| Half of the nodes delay joins, or have a `LAG` of over 100 ms | Players move at a quarter of that pace |
| A node has under half the mean number of players | It is refilled at twice that pace, also then |
| A node has over 1.12 times its share, and over 530 players | Players of its largest rooms move to other nodes |
| A shard has more players on other nodes than one node's share | Its primary's node takes one connection fewer for every 16 further ones |
| In two of three bursts, a node's `LAG` is over 1.5 times the median plus 15 ms, or 5 times a median of over 100 ms | Its `SHARE` falls, for at most one node in eight. Below 40%, which takes a lag of 100 ms, it also gives up its shards' leadership |
| A node's `LAG` is over 500 ms and over that of a group's leader | It is not handed that leadership, unless the leader must leave |
| A slow node has kept up for 2 minutes | Its share rises by one step. After each relapse that takes twice as long, up to 64 minutes. A restart resets it |

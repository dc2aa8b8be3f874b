# Closing a room of 100,000 players

The goal: the ruling reaches everyone within 200 ms of the close, and the shard's small rooms do not wait. Socket writes
alone need 75 ms (6,250 frames on each of 16 cores, at 12 µs). **Both goals are missed.**

## The shard thread

The first guess was 30 ms to sort and hash 100,000 answers. `LargeRoomBenchmark`, which has no I/O, measured 460 ms to
the first ruling packet. Each answer was a chain of five objects scattered over the heap, and each pass followed it.

Medians of 24 rounds (three alternating runs on each of two noisy 8-core VMs; ZGC, C2), with the worst round, in ms:

| Change, cumulative | Longest step | Close to first packet | Close to last packet | µs for each answer |
|---|---|---|---|---|
| Objects in a map | 463 (1,222) | 461 (987) | 624 (1,448) | 4.7 |
| Answers encoded in one array, sorted by primitive keys | 197 (395) | 146 (327) | 264 (530) | 6.2 |
| Fan-out in join order, through a temporary map | 202 (405) | 173 (331) | 267 (530) | 6.4 |
| The primary ranks once, and results are stored in steps | 103 (185) | 95 (178) | 169 (315) | 6.7 |

The join-order fan-out gained nothing; its map cost what the locality saved, and is gone. The last row's two changes were
not measured apart. The array costs about 2 µs more for each answer, but before the close. Ranking once means that only
followers recompute the digest.

## End to end

8 nodes on 16 cores of an otherwise idle 32-core VM, three rounds, three alternating runs. No player vanishes, so that
the close follows the last answer. Generator lag was 11 to 20 ms, so no run is valid.

| Commit | Service lag p50, ms | p99, ms | Fan-out p99, ms |
|---|---|---|---|
| 1d598ff: the table's last row | 282, 292, 256 | 499, 455, 441 | 327, 277, 282 |
| 4c1cc58: digest input encoded at arrival, results decoded on demand | 198, 187, 213 | 440, 384, 392 | 322, 282, 282 |

What remains is about 90 ms before the first frame and 280 ms of fan-out, of which the generator's own read delay may be
up to 125 ms.

## Small rooms

A large room's ruling frames have their own write queue, behind other rooms' frames; its gain was not measured alone. In
one run on a busy machine, with 160 rooms of 3 players beside the large one, their p50 / p99 service lag was 6 / 76 ms on
other shards and 7 / 1,163 ms on the same shard. That run includes the 100,000 joins, which go through the same thread.
Not tried: ranking on another thread, and a fan-out in steps.

## Steps and early ranking

Under C1, the primary needed about 70 ms to rank, half of it for SHA-256, for which C1 has no intrinsic. Its fan-out took
about 180 ms, mostly one cache-missing map lookup for each player. (Both are doubled from a profile of 50,000 players.) So
the shard thread, not the sockets, set the pace. The changes:

- Each player keeps the index of its answer. The fan-out for 50,000 players fell from 92 to about 30 ms of CPU.
- `RankingBuilder` and `FanOut` run in steps of 2,048 players. A join first serves that player, and the next question
  first completes the fan-out, so each player sees the order of an atomic fan-out. The simulation uses steps of 2.
- A large room is ranked after 50 ms without an answer, because it usually closes on a pass or a deadline.
- Followers, and the storing of result pages, wait for the node's gateways (`BurstThrottle`).

`one_large_room.json` on 16 cores, one run each, none with a valid generator lag. Compare rows within a group.

| Group | Variant | Service lag p50 / p99, ms |
|---|---|---|
| 1 | `BurstThrottle` only | 234 / 412 |
| 1 | The same with C2 | 172 / 317 |
| 2 | All changes | 114 / 260 |
| 2 | All, and no further players on the primary's node | 114 / 259 |
| 2 | The previous row without early ranking | 175 / 355 |
| 3 | All changes, pinned loops | 124 / 316 |
| 3 | No further players on the primary's node | 156 / 345 |
| 3 | No `BurstThrottle` | 237 / 377 |

Group 3's tails are the generator's: its p99 read lag was up to 262 ms, while compiler threads shared the CPUs of its
pinned loops. With those threads at nice 19, it was 42 to 71 ms on `single_room_100k`. The fan-out now keeps all cores busy
for about 140 ms, over two thirds of it in `send`.

Small rooms need their own generator, or their reads queue behind the large room's. From `bench/small-rooms`, one run each:

| Variant | Same shard, p50 / p99, ms | Other shards | Large room |
|---|---|---|---|
| Steps and the bulk write queue (56 s lost to the host) | 6 / 155 | 5 / 23 | 132 / 240 |
| No steps and no early ranking | 5 / 233 | 4 / 18 | 188 / 292 |
| **No bulk write queue** | 5 / 435 | 4 / 19 | 111 / 227 |
| No further players on the primary's node | 3 / 127 | 4 / 32 | 115 / 233 |

The 435 ms come from the first counted round, which followed the 100,000 joins. Other shards' rooms share the same event
loops and gained nothing from the bulk queue, so it is removed. Keeping players off the primary's node cut the small rooms'
worst lag during mass joins and departures from about 800 to 182 ms, but slowed the large room in some runs. It is
kept in `experiments/primary-without-players`.

[shard-steps.md](shard-steps.md) divides the remaining long steps.

## A failed set-up

The same room on two 8-core server VMs collapsed into a reconnect storm: their virtual network dropped up to 14% of the
packets sent. No history was checked.

## Release 0.3.0

`bench/small-rooms` on an idle 32-core VM, three alternating runs, all with a passing history check. The large room's
generator lag was 10 to 16 ms, just over the limit; the small rooms' was valid. Service lag in ms:

| Commit | Large room p50 | p99 | Same shard p99 | Other shards p99 |
|---|---|---|---|---|
| 7e2de63 (0.2.0) | 116, 114, 111 | 231, 229, 221 | 32, 40, 48 | 18, 13, 14 |
| 70f323b | 93, 104, 102 | 253, 225, 194 | 34, 54, 61 | 24, 24, 26 |

The whole run takes 15% less CPU, but the small rooms are slower, and each goal is met in only one run of three. G1 paused
a node for up to 64 to 75 ms in each run, with 100 to 220 MB live; 0.2.0 used ZGC. That is the probable cause, but we did
not measure the collector's effect by itself.

## Why the small rooms had become slower

The collector was the lesser cause. With ZGC, the same shard's median was still 16 to 20 ms, against 3 ms elsewhere. We
matched each slow sample with the pause logs and the large room's phases, and found three causes:

| Cause | Change | Its own measure, before and after |
|---|---|---|
| The room's seats set the commit interval to 30 ms | A room counts with at most 500 seats | Same shard p50: 18 and 4 ms |
| G1 copied about 12 objects for each player of an open question | `PlayerSlots` has none; older answers are encoded | A replica's pauses after round 1: up to 138, and 23 ms except for one of 84 |
| Small rooms' frames queued behind 6,250 rulings | The bulk write queue is back, with short slices | Other shards' samples over 15 ms during a fan-out: 38% and 1% |

Three more changes relieve the primary's node, whose rulings were the last. It gets fewer connections, which cut its gateways'
CPU time in a fan-out from about 200 to 125 ms. And both the storing of results and the store digest, each of which took 140 to
190 ms beside some fan-outs, now wait. We did not measure these two by themselves.

Service lag p99 in ms. Each series ran on its own 32-core VM; the variants of one series alternated.

| Series | Variant | Large room | Same shard | Other shards |
|---|---|---|---|---|
| 1 | 0917430 | 287, 249 | 137, 101 | 53, 23 |
| 1 | With ZGC | 250, 284 | 569, 42 | 26, 23 |
| 1 | With a small young generation and an 8 ms pause goal | 266, 316 | 96, 83 | 17, 17 |
| 2 | 0917430 | 285, 245 | 56, 112 | 34, 25 |
| 2 | The table's three changes | 251, 187 | 76, 19 | 17, 14 |
| 2 | The same with a 10 ms pause goal for mixed collections; not kept | 230, 230 | 37, 25 | 15, 14 |
| 3 | All but the digest's delay | 205, 228, 227 | 53, 32, 25 | 17, 16, 14 |
| 4 | 7e2de63 (0.2.0) | 221, 237, 216 | 76, 31, 39 | 15, 13, 15 |
| 4 | **274993b: all changes** | 213, 196, 254 | 68, 17, 39 | 14, 17, 15 |

All passed the history check, and the large room's generator lag was 9 to 22 ms. A fifth series is invalid: the hypervisor withheld
660 to 1,940 s of CPU time in each run, and the large room had 517 to 1,116 ms. With 31,250 players in usual rooms on 8 nodes,
series 3 took 173, 177 and 173 µs for each answer, against 175, 182 and 176 for 0917430.

**The regression is gone, but each goal is still met in only one run of three.** The first ruling leaves 4 ms after the close.
Then each server core is busy for about 125 ms, and the busiest generator core for 140 to 200 ms, so the large room needs more
cores on both sides. The same shard's p99 is the fifth worst of 450 samples. The first collection after the mass join, which
takes 30 to 76 ms, explains some of those; others coincided with no pause or fan-out, and we did not trace them.

One later run of 810a4b9 had 201, 23 and 16 ms; two of its five clusters of slow samples coincided with RocksDB's background
threads. Another lost 304 s to the hypervisor, and had 328, 355 and 49 ms. There the same shard fell behind at the peak of the
answers, while its own thread was nearly idle and the gateways ran the primary.

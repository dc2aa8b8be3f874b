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

## A failed set-up

The same room on two 8-core server VMs collapsed into a reconnect storm: their virtual network dropped up to 14% of the
packets sent. No history was checked.

# What a rebuild costs a burst

`bench/replication/measure_rebuild.py` kills one of four two-core nodes. While 9,000 players answer within 300 ms
every 2 s, a node that also serves players receives 458 MiB of snapshots. The figures are the median over rounds of each
round's p99 service lag, on a 32-core AMD EPYC VM with one disk for all nodes.

| Run | Generator's p99 lag | 42 rounds without a copy | 8 rounds at about 30 MiB/s |
|---|---|---|---|
| 1 | 5 ms | 34 ms | 32 ms |
| 6 | 7 ms | 26 ms | 31 ms |
| 3 | 23 ms | 51 ms | 73 ms |
| 5 | 24 ms | 54 ms | 71 ms |
| 4 | 40 ms | 84 ms | 105 ms |
| 2 | 67 ms | 116 ms | 141 ms |

Runs 1 to 3 used 4aba56c, and the others fe44cfd. Every history check passed. Only runs 1 and 6 had their cores mostly
to themselves, and there the copy's cost is within the spread of the rounds. With other jobs on the same cores it added
17 to 26 ms. So the default limit stays, and we did not build a throttle that pauses during bursts.

One run without a limit copied 82 MiB/s in three rounds (80 ms against 79 ms), but other jobs made it inconclusive.

Reading the library before this measurement showed that the throttle charged 256 KB for each chunk, while the library sent
its default of 128 KB. That limited copies to half of `cluster.rebuild_mib_per_s`. All runs above have the fix.

## After `recover`

With two of three nodes lost, the survivor led alone, but its shards were never rebuilt: the planner required a live majority
of the replicas in the map, which `recover` does not change. A reported leader now suffices. The target can still name a lost
node, so the leader first adds the live ones; otherwise one replacement would stay empty until a second arrived.

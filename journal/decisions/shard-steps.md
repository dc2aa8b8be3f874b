# Short steps for a room of 100,000

Small rooms on a large room's shard had a p99 service lag of 155 and 435 ms, against about 20 elsewhere. The target was
that no step holds a primary's thread for over 10 ms.

`bench/shard-steps` runs one primary on RocksDB under a node's JVM options. Its predecessor used a heap store and single
messages, so it could not see the cost of joins and snapshots. The table gives the longest step's thread CPU time in ms, as
the median of five runs in one JVM. The 32-core AMD EPYC VM was shared: its load average was 60 to 200 in the first four
columns and about 25 in the last. The columns did not alternate, so differences under a factor of 2 prove little.

| Phase | Before | A | A, B | A to C | A to D (maximum) |
|---|---|---|---|---|---|
| Mass join | 24.7 | 28.6 | 16.9 | 6.4 | 3.0 (4.0) |
| Opening | 13.3 | 12.9 | 11.9 | 3.8 | 1.5 (3.9) |
| Answers | 9.2 | 4.5 | 4.7 | 4.8 | 4.0 (4.9) |
| Snapshot of an open question | 44.9 | 4.9 | 4.6 | 1.6 | 1.4 (1.7) |
| Snapshot just after a ruling | 151.4 | 8.7 | 9.2 | 4.8 | 4.9 (15.1) |
| Ruling | 14.8 | 16.7 | 23.8 | 7.9 | 4.9 (5.2) |
| New primary | 453.0 | 264.8 | 18.8 | 16.7 | 9.7 (11.0) |
| Replay | 10.7 | 11.0 | 12.6 | 9.2 | 6.1 (7.9) |
| Replay with a missed ruling | 12.2 | 12.5 | 12.5 | 9.8 | 8.1 (8.6) |

Another run of the last column had maxima of 10.9 to 14.7 ms in four phases.

- **A.** A snapshot copies references, and its own thread encodes them and the unfinished results into the frozen store.
  Deferred writes return in steps of 128. Copies of a question share one index of players and the full chunks of answers.
- **B.** A new primary recovers seats in steps, or on demand for a player who joins. An entry holds at most 256 joins.
  Recovering before leading would have shortened the steps too, but the small rooms would have waited just as long.
- **C.** `PlayerMap` replaces two `LinkedHashMap`s; steps and gateway batches are halved. We did not measure these apart.
  Printing each slow step's index had shown resizes near 49,152 and 98,304 entries, and the listing before each fan-out.
  Open addressing was rejected, because users may choose IDs that collide.
- **D.** We expected the map's 64 segments to resize at different times. Sequential IDs fill them so evenly that all
  resized within two steps, so they now have different load factors. A step stores 4 pages instead of 8.

Still one step: a follower's ranking, for which no player waits; voiding a large question; loading a snapshot; and detaching
a lost gateway's connections. None is in the benchmark. A replay of 100,000 connections takes 4 to 5 s of CPU, and other
rooms' packets queue behind its batches. Without a missed ruling it took about 2 s before the last column, in which the
benchmark's clock also began to advance; we did not find the cause.

One run of `bench/small-rooms` afterward, invalid by generator lag (15 and 27 ms), still misses: small rooms had a p99 of
100 ms on the same shard and 25 ms elsewhere, and the large room 468 ms.

## Release 0.3.0

The benchmark looped forever once commits were paced at 30 ms, because its clock stood still. It now advances the clock.
Two changes followed: a player's stored result is decoded only up to the match, and a question's index buckets are stored
128 at a time. Median (maximum) in ms, from one invocation each on a shared machine:

| Phase | Before | After |
|---|---|---|
| Ruling | 5.6 (13.0) | 3.0 (12.1) |
| Replay with a missed ruling | 11.1 (14.8) | 6.9 (13.1) |
| The same, total CPU | 6,244 | 3,863 |
| Replay, which neither change affects | 10.3 (10.8) | 6.1 (7.2) |

The last row shows that the noise of a longest step equals these gains; that row's total CPU stayed at 1,300 ms. Afterward
the maxima were 4.8 ms for the mass join, 1.0 for the opening, 9.7 for a snapshot and 19.4 for answers. In wall time, steps
reached 70 to 100 ms, about the length of a G1 pause, and the snapshot after a ruling 124 (246) ms, which we did not trace.

## First-touch page faults

Printing each slow step's index showed peaks of 5 to 7 ms at regular intervals while the heap was growing, which fits one page
fault for each 2 MB huge page. So a step should allocate little. A snapshot now shares a question's rows instead of copying them,
and the digest's input grows in chunks. Longest step's CPU time in ms, median (maximum), one invocation each on a VM of its own:

| Phase | Quiet host | Busy host | Busy host | Quiet host, `-Xms2g -XX:+AlwaysPreTouch` |
|---|---|---|---|---|
| Mass join | 2.5 (35.0) | 3.4 (3.9) | 3.6 (5.5) | 2.7 (3.3) |
| Opening | 0.8 (1.5) | 1.2 (1.6) | 1.3 (1.7) | 0.7 (0.8) |
| Answers | 3.1 (3.6) | 5.1 (17.5) | 5.7 (6.6) | 2.8 (2.9) |
| Snapshot of an open question (4.5 before) | 0.8 (0.8) | 1.0 (7.4) | 0.8 (0.9) | 0.6 (0.7) |
| Ruling | 3.6 (3.9) | 13.7 (17.2) | 5.2 (9.5) | 3.0 (3.8) |
| New primary | 3.4 (3.5) | 5.2 (9.6) | 5.4 (16.4) | 3.5 (3.5) |
| Replay | 3.9 (4.6) | 7.8 (15.3) | 7.5 (9.0) | 4.0 (4.1) |
| Replay with a missed ruling | 6.2 (9.1) | 6.2 (11.6) | 7.8 (13.5) | 5.4 (6.6) |

Single steps still exceed 10 ms, in varying phases. With a pre-touched heap none did, but that costs every node 2 GB.

# Compaction of the store

## Problem

`StorageScaleIT` with 100 million answers had taken under 260 s on 8a92ff6, and a fill on 5b1df3a ran 3 to 6 times slower.
The store's options had not changed between the two. On ce86376, on 10 shared cores at a load average of about 40, the
test took 363 s, so that slowdown did not recur. But the test failed: 49.7 bytes for each answer, against a limit of 48.

During the fill, the compaction thread used 0.84 of a node's 1.65 cores. A Raft snapshot flushes the memtable after every 5
to 8 MB of entries, and RocksDB's defaults merge four such files into a base level of up to 256 MB. The inputs of that
merge stay on disk until the next snapshot releases their hard links.

## Change

Eight files now merge into a base level of 48 MB, and table files start at 8 MB and double with each level. Writeback
starts after each megabyte. These options were not measured separately.

| One run each, other jobs on the same cores | Whole test | Bytes for each answer | Read p50, p99 | Restart: full, empty |
|---|---|---|---|---|
| ce86376 | 363 s | 49.7 | 2.1 ms, 9.1 ms | 5.0 s, 5.7 s |
| 4b00068 | 251 s | 33.9 | 1.3 ms, 8.5 ms | 3.5 s, 4.1 s |
| d155766, on 6 quieter cores | 203 s | 31.8 | 0.7 ms, 2.4 ms | 2.6 s, 3.5 s |

Not tried: universal compaction, which can double the space for a while, and a lower CPU priority for the compaction
thread, which holds the database's mutex at times and could then block a shard's thread.

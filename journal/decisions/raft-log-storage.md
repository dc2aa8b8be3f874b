# The Raft log's storage

## Problem

SOFAJRaft's default log is one RocksDB for each replica. It writes an entry to the write-ahead log and a memtable, and
again at every flush, although entries are only appended, rarely read, and deleted in order.

## Options

The benchmark and the notation are those of [raft-latency.md](raft-latency.md). All figures are warm.

| Storage | p50 ms, not busy | p50 ms, busy | CPU us for an entry and replica, not busy | Busy |
|---|---|---|---|---|
| RocksDB, library defaults without statistics | 4.7 (2.2-7.0) | 6.0 (4.6-11.9) | 616 (535-661) | 523 (470-640) |
| Segment files that grow with each write | 2.0 (1.8-2.4) | 8.2 (6.5-11.4) | 484 (436-509) | 507 (497-554) |
| **Segment files with 256 KB of zeros written ahead** | 2.3 (1.1-5.6) | 5.7 (5.3-7.9) | 509 (337-583) | 474 (446-523) |

Segments used less CPU than RocksDB in five of six pairs; their latency gain is within the noise. Writing zeros ahead
spares most fdatasyncs a commit of the ext4 journal, whose thread must also wait for a core. It helped on all three
busy VMs, and made no consistent difference on the others.

Segments also hold no memtable, and bound the log's size on disk: a snapshot follows every 5 to 8 MB of entries, the
library keeps the entries since the snapshot before the last, and segments are 2 MB, so a log stays under about 18 MB.

## Torn writes and corruption

Treating every invalid record at the end as a torn write would hide corruption, and treating it as corruption would stop
a node after each power loss. Each record therefore names the first index of its batch. A batch is durable before the
next starts, so a valid record of a later batch proves corruption. Corruption within the very last batch still looks
like a torn write. That equals a slightly old disk, which [the recovery rule](replica-recovery.md) handles.

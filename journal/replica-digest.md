# Checksums and the replica digest

**Problem.** One flipped bit in `__raft_snapshot_meta` raised a snapshot's log index. The replica skipped entries, became
ready, and returned `room_not_found` for 10 of 30 rulings. Nothing compared replicas with each other.

**Checksums.** The library writes the snapshot metadata after the state machine has finished, so the state machine cannot
checksum it. A subclass of its writer appends a CRC before the directory is renamed; the library ignores trailing bytes. The
vote moved to a file of our own, with the same two fsyncs. Tables over 1 MB now have a CRC too. A hard link inherits it, so each
table is read once, and again only before it is sent.

The first test that flipped a bit in each file reported a miss in the control log. The bit lay in the preallocated zeros.

| Digest design | Verdict (only the last was built) |
|---|---|
| The leader logs its digest, and followers compare | A diverged leader would stop both healthy followers |
| A chain over rulings in the shard's state | Format 1 snapshots lie at different indexes and have no digest, so each would need a scan of its whole store. It misses a skipped room without a ruling, and the control group |
| A chain over log entries plus the ruling count, sampled at checkpoint entries and compared by majority | Each ruling's digest is in its entry and is checked when applied, so the chain covers it. The count covers a ruling that had no effect |

The chain starts at a log's first checkpoint entry, which gives migrated replicas a common start. Its cost is one CRC-32C for
each entry, after the entry has gone to the shard's thread, and one 1-byte entry every 4.5 s while the group writes. A diverged
replica leaves a marker file, because a supervisor's restart would otherwise let it serve until the next comparison.

**A failed fsync.** Linux marks the unwritten pages clean, so the restarted node read them and its own fsync wrote nothing.
The last segment, about 2 MB at most, is now copied to a new file at open. Writing in place would depend on how each file system
treats blocks after a failed writeback. The test zeroes the old inode after the open; no real device error was injected.

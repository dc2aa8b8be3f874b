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

## Stored values

**Problem.** The count hid a real difference. Release 0.1.0 stored no roster, so after an upgrade each replica listed only the
players who joined after its own snapshot: 53 to 140 of 600 rooms differed in four runs.

| Design (only the last was built) | Verdict |
|---|---|
| A sum over all values, updated at each write | A read before each write on the commit path, and a full scan to start |
| A chain over the writes | Misses what is already stored, which was this defect |
| A checkpoint entry names a key, and each replica hashes the next 64 KiB of a view on another thread | Nothing for each write |

It took 82 to 111 ms of CPU on each node in about a minute of writes to three shards. A shard that writes all day covers
1.2 GB of its store, so a difference in a large store can take days to show. The hash omits deleted rooms, and re-encodes the
values whose bytes depend on whether 0.1.0 wrote them. Leaders write such entries only at protocol version 3.

Turning it on alone could stop nodes of clusters that 0.2.0 had migrated, so the primary first logs its roster once and all
replicas adopt it. An upgrade from 0.1.0 through 0.2.0 and then one node at a time ended with 0 differences and no exit. Without
that step, the digest found the difference, and `status` reported it. A first version of this experiment passed either way:
0.2.0 had taken no snapshot, so the new release still loaded those of 0.1.0.

The primary's list may be the shorter one; a union would need a proposal from
every replica, including those that are down. A direct upgrade from 0.1.0 also recovers players from their departure records.

## Longer ranges for large stores

At protocol version 6, every 32 checkpoints of one pass add 64 KiB to the range, up to 1 MiB. A store below 2 MiB pays nothing more. A busy shard covers 1 GB in about 1.5 hours in place of 19,
and 20 GB a day (computed). A larger cap would let the digest take more of a burst's CPU time, against a defect that has no known cause. An idle shard still compares nothing.

# Deleting rooms

## Problem

Nothing could be deleted, so erasure requests could not be met. A room's bytes are in five places on each replica: table
files, old versions of the stored live state, RocksDB's manifest, the Raft snapshot and the Raft log.

## Design

The log holds only a tombstone. Each replica erases in the background, and the list of pending rooms is in its store, so a
snapshot or an old disk that brings the bytes back brings the duty with them. A pass starts a new log segment, takes a
snapshot, deletes and compacts the key ranges, and takes another snapshot. Raft truncates its log only to the snapshot before
the latest, and takes none without a new entry, so each snapshot follows an empty entry.

| Removed step | What `DeletionIT` or `RocksStoreTest` then finds |
|---|---|
| The new segment | The room in the log's first file |
| A new manifest for each change | A player ID, as the last key of a deleted table file |

Rejected without being built:

- Range tombstones when the record is applied: nine for each room, in the memtable that every round reads.
- A key for each room, destroyed on deletion: it encrypts on the round's path, and the key itself is in the log.
- A pass for each deletion: room IDs are random, so many deletions rewrite the whole store. Passes are spaced by
  `storage.erasure_interval_s`. The duration of a pass on a store of many gigabytes is unmeasured.

## Wrong guess: a stored ruling needs no quorum

Followers kept serving stored rulings without confirming the commit index. Under load, about half of the reads right after a
deletion returned the ruling. Making the deletion wait for all reachable replicas would have left a cut-off replica serving it
for ever. Every ruling read now confirms first, except at the end of a long poll and with `replica=local`.

## Retention

With wall-clock timestamps, one node whose clock jumps forward would delete everything. The primary instead logs a tick for
every 10 s of its monotonic clock, and only while some room has a retention period. A failover or an outage can delay a
deletion, but never advance it. Retention removes whole rooms, so a room that is played for ever never shrinks.

## Backups

A backup omits deleted rooms, and a pass waits for the [checkpoints](backup-and-restore.md) that can still read them.

## Installed snapshots and the gauge

A replica that had installed a snapshot kept its files until a restart. SOFAJRaft 1.4.1 counts a snapshot's readers, and never
closes the one that a successful copy opens. Our storage now closes it at the next snapshot. The first attempt did so only if the
copier reported success, and changed nothing: closing a copier sets its error code, also after a success.

The gauge was assigned at the end of each poll, so it read 0 for up to a minute after a deletion. It is now computed at each
scrape, and also counts a recovering replica and a replaced snapshot that is still on disk. That last condition is what exposed
the failed first attempt.

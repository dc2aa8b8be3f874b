# Backup and restore

**Problem.** Rulings survived a restore, but payouts did not. Of 1,956 restored rooms with a `room_closed` event, 23 had no
question. A room in play could never close. A repeated `idempotency_key` made a new room, and a killed restore looked finished.
There were two causes: a backup was a series of independent reads, and a restore was a series of independent writes.

## Export

| Option (only the last was built) | Verdict |
|---|---|
| Order the keys so that a live scan is consistent | Works for immutable values only. A header changes after it is read |
| Ship the Raft snapshot's files | Ties backups to RocksDB's format, and copies deleted rooms that await erasure |
| A RocksDB snapshot, opened between two entries | No disk access on the shard's thread, and the page format stays |

The view also needs the writes that a running Raft snapshot has deferred, and the result pages that a large room has yet to store.
It exists on one replica, so the loss of that node restarts the backup. Shards are exported in descending order, because a room's
idempotency key is written before the room and in a shard that is no higher.

Old files are corrected while they are restored: headers were read first, so the rulings and the feed are the newer evidence.

## Import

Each page is a log record with its index and the file's SHA-256. The state machine takes the next page of one file and nothing
after the last, so a delayed or repeated request cannot undo a closing. The command checks the whole file first; otherwise a
corrupt copy would bind the cluster. A shard that release 0.2.0 restored has no such record. It is finished after the upgrade,
the empty shards first, because only the others show that a restore took place.

## Events after a restore

| Option (only the last was built) | Verdict |
|---|---|
| Continue at the next position | A consumer that is ahead of the backup silently skips closings |
| Publish in a new partition | A room's events leave one order, and closing needs a transaction over two shards |
| Skip positions, and move a lost cursor silently | An old consumer pays a repeated closing without learning of the restore |
| Skip positions, and answer a lost cursor with 410 and `resume_cursor` | An old consumer stops there as before, and a new one is told and continues |

Positions resume at the wall clock in microseconds, and at least 2^32 later, so two restores of one file do not share any. No
server can know whether a room was paid after the backup, so payouts must be keyed by room. `winner_verified` keeps its meaning,
which is timing evidence; `judgements_may_be_missing` is a separate, signed field.

**Result.** In the reproduction under load, 0 of 2,265 closed rooms were stale. `RestoreHistoryIT` checks that each restored feed
is a prefix of the original and that every room agrees with it.

**Not solved.** A second restore of one file reuses the IDs of the writable shards.

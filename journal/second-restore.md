# A second restore of one file made consumers skip payouts

- **Found by** the author of the restore, and shown by a tester of backups.
- **Symptom.** Saved cursors skipped `room_closed` of 12 of 60 new rooms, and lost rulings gave 404.
- **Cause.** The first shard ID depended on the file alone, so two clusters had equal partitions.
- **Fix.** It counts the seconds since 2025, which fit the 9 digits of a room ID until 2056. Adding a reserve to the IDs in the file would make restores of a restored cluster collide for hours. Cost: room IDs are 3 characters longer. IDs can still repeat if the clock is wrong, or if a restored cluster has more shards than seconds pass until the next restore.
- **Test.** `BackupFileTest`.

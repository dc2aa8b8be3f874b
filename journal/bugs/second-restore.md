# A second restore of one file made consumers skip payouts

- **Found by** the author of the restore, and shown by a tester of backups.
- **Symptom.** Saved cursors skipped `room_closed` of 12 of 60 new rooms, and lost rulings gave 404.
- **Cause.** The first shard ID depended on the file alone, so two clusters had equal partitions.
- **Fix.** It counts the seconds since 2025, which fit the 9 digits of a room ID until 2056. Adding a reserve to the IDs in the file would make restores of a restored cluster collide for hours. Cost: room IDs are 3 characters longer. IDs can still repeat if the clock shows the time of an earlier restore, or if a restored cluster has more shards than seconds pass until the next restore.
- **Wrong clocks.** The first fix took a constant if the clock was outside 2025 to 2056, or behind the backup's shard IDs, so two such restores always collided. The first case is now refused. In the second, which also follows a recovery of a newly restored cluster, the seconds modulo 10^7 are added.
- **Higher lost IDs.** After a clock was set back, the first restore's rooms got 404, because their IDs were above the second's. A model tester of backups
  showed the same after a `recover` that ran ahead of the clock. A restored cluster now answers 410 for every shard that it lacks, also a mistyped one.
- **Superseded** by [random IDs](../decisions/random-history-ids.md). The IDs repeat if the clock shows the same seconds again. The file and the clock are the only inputs, so no rule can tell the two runs apart.
  Random IDs within 9 digits would instead let restores with correct clocks collide.
- **Tests.** `RestoredClusterIT`.

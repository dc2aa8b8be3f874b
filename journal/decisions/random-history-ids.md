# A history is identified by random numbers, not by the wall clock

**Problem.** Two restores of one backup, or two recoveries from one state, cannot know of each other. If they issue the same shard ID, a
lost room gets 404 and a saved feed cursor [skips payouts](../bugs/second-restore.md). Release 0.4.0 separated them by the wall clock, in four
places: shard IDs and feed positions, each for a restore and for `recover`. A machine that boots from one image with one clock value repeats
them for certain. Clocks also needed three special cases: before 2025, after 2056, and behind the backup.

| Option | Verdict |
|---|---|
| Keep the clock, and add a random part | Keeps the special cases. The random part has fewer bits |
| A shard ID anywhere in the 9 digits | 8 times fewer collisions. But the order of the IDs says which shards are read-only and which idempotency claim is the newest, and `cluster.first_shard_id` is documented to exceed the restored IDs |
| A 64-bit history ID in room IDs and cursors | Makes a repeated shard ID harmless. It changes both public formats, and each backup would have to record the history of each shard. Not built |
| A random first shard ID above the backup's, and a random feed offset | Chosen. No format or setting changes |

**Shard IDs.** A history draws its first ID from the lowest eighth of the unused IDs: 125 million values at the first restore. The whole
range would halve with each restore of a restored cluster. An eighth shrinks it by 6% on average, to 34 million after 20.
Two histories with *a* and *b* shards overlap with a probability of (*a* + *b* − 1) / range: 1 in 25 million for 3 shards each, and 1 in 600,000 for 100.
These figures are computed, not measured.

**Feed positions.** The offset is below 2^44, so two histories with a million events each overlap with a probability of about 1 in 9 million.

**Cost.** With correct clocks, the old rule had no collision at all. A later history can now have lower IDs than an earlier one. A restored
cluster already answered 410 for every shard that it lacks. After a recovery of the control group, every absent shard now gets 503
`data_may_be_lost`, also a mistyped one; before, only those below the next ID did.

**Cursors name their cluster.** A shared shard ID skipped events only because each new shard's feed starts at 0. A random first position would need a new log record, and would change
the public positions. Instead, the cursors of a shard that was created after a restore end with the 64-bit cluster ID, from protocol version 6. Another cluster with that shard ID
answers 410, and resumes at 0 (`OtherClusterTest`). Restored shards ignore the ID, because a backup does not record which cluster created each. So a collision still matters
for a bare position, after a further restore, and between two recoveries of the control group, which keep the cluster ID.

**Tests.** `HistoryOffsetsTest`, `ControlRecoveryTest`, `RecoveryPlanTest`, `RestoreHistoryIT`.

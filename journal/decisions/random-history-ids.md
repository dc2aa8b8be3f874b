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

**Left to try.** A shared shard ID skips events only because each new shard's feed starts at 0. A random first position in the new shards of a restored cluster would
multiply the two probabilities above. It needs a new log record, and a position above 2^40 must no longer imply a restored event (`FeedItem.mayLackJudgements`). Not built.

**Tests.** `HistoryOffsetsTest`, `ControlRecoveryTest`, `RecoveryPlanTest`, `RestoreHistoryIT`.

# Two recoveries from one log shared feed positions

**Found by** a model's review of the fixes to recovery. It was not shown on real processes.

**Symptom.** If a recovered survivor is lost and a copy of its earlier disk is recovered too, a cursor of the first history skips events of the second.

**Cause.** The new epoch, and so the feed gap, depended on the log alone.

**Fix.** A recovery advances by a random 1 to 65,536 epochs, each of which adds 2^18 positions to the gap of 2^32. The two histories
then also have different terms and map versions. Microseconds of the clock, as in a restore, do not fit: positions above 2^40 mean a restore.

**Limit.** The two recoveries share no state, so no rule can exclude an overlap. Its probability is about 1 in 65,536, plus 1 in 2^33 for each event.

**Cost.** A shard reaches position 2^40 after at least 51 recoveries, instead of 256. All its events then have `judgements_may_be_missing`.

**Test.** `RecoveryPlanTest`, with an expected failure for the limit.

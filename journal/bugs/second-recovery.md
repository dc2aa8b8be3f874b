# Two recoveries from one log shared feed positions

**Found by** a model's review of the fixes to recovery. It was not shown on real processes.

**Symptom.** If a recovered survivor is lost and a copy of its earlier disk is recovered too, a cursor of the first history skips events of the second.

**Cause.** The new epoch, and so the feed gap, depended on the log alone.

**First fix.** A recovery advances by a random 1 to 65,536 epochs, each of which adds 2^18 positions to the gap of 2^32. The two histories
then have different terms and map versions, but shared feed positions once in 65,536 times.

**Fix.** The gap also grows by 100 positions for each millisecond since 2025, which a new log record states. Positions above 2^40 used to
mean a restore, so a feed item now states if only a recovery put it there. The random part remains for wrong clocks.

**The same mistake elsewhere.** Two recoveries of the control group skipped the same 4,096 shard IDs, and now take them from the clock, like a restore.
Two restores of a feed that was less than 2^32 behind the clock both resumed after the shortest gap, and now add the clock to it.

**Cost.** Longer positions and room IDs. At present, about 1,400 recoveries of one shard would reach position 2^53.

**Tests.** `RecoveryPlanTest`, `ControlRecoveryTest.twoRecoveriesFromOneMapIssueDifferentShardIds`, `RestoreTest`.

# A hung disk stopped the shards that its node led

**Found by** a model tester of storage.

**Symptom.** Writes got 503 without end, while `status` reported no risk.

**Cause.** Heartbeats need no disk, and nothing watched the shard's thread.

**Fix.** `StallWatchdog` stops the node with code 70 when a shard's task, a log write or a small file's write has not
returned for 30 s. It counts its own ticks, so a paused process does not trigger it.

**Cost.** The shard waits for those 30 s. A stall of all disks stops all nodes, which their supervisor must start again.

**Test.** `StallWatchdogTest`, `ShardExecutorTest.watchdogReportsABlockedTask` and `SlowDiskIT.hungLogWriteStopsTheNode`.

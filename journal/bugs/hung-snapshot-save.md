# A hung write of a store table went unnoticed

- **Found by** a model tester of [the limits](break-attempts-node-limits.md) as a lead, and reproduced by a developer.
- **Symptom.** On three real nodes, a preloaded library blocked one node's writes to `*.sst`. After 330 large questions, a snapshot began a table
  that stayed empty. For all 380 s of the run, the node led its shard and `status` reported no risk. Rulings continued, so the lead's guess of a stopped
  shard was wrong. By the code, all later store writes stay in the heap, the log is never truncated, and no erasure completes.
- **Cause.** A snapshot is flushed and checksummed on threads that [`StallWatchdog`](hung-disk.md) did not watch.
- **Fix.** It watches the snapshot's store writes, checkpoint and checksums. Each step gets 5 more minutes, and 30 s for each other save in
  progress, because all stores share one flush queue. A plain 30 s could stop a node whose disk is merely busy.
- **Rerun.** The node was down after about 330 s, another led the shard, and rulings continued. So it went with hung reads of the new snapshot's tables.
- **Test.** `RocksStoreTest.watchdogReportsACheckpointThatExceedsItsDelay`, which fails without the fix, and `StallWatchdogTest`. Only the rerun covers the checksums.
- **Not run.** A hung fsync of a table blocks the same call. A hung background flush or compaction counts once a write or a snapshot waits for it.

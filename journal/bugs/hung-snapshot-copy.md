# A disk that hung in a snapshot copy blocked the leader's erasure

- **Found by** a developer, while fixing [the idle copy](idle-snapshot-copy.md).
- **Symptom.** The last fsync of a follower's copy hung, and its leader kept a deleted room's data.
- **Cause.** The follower answered heartbeats, so its copy pinned the snapshot. [`StallWatchdog`](hung-disk.md) watched neither the copy nor the load of the copied store.
- **Fix.** It watches the copy except while that awaits a chunk, and gives a load 5 more minutes in place of an exemption. The node exits, which releases the snapshot.
- **Cost.** One more fsync for each 16 MiB of a file. The several fsyncs that end a copy share one timeout of 30 s.
- **Test.** `SnapshotDownloadTest.watchdogCountsAHungDiskAccessButNoWaitForAChunk`, `StallWatchdogTest`. A hung load was not run on real processes.

# A backup omitted a new shard

- **Found by** a model tester of the fix to [lists from a stale map](lists-from-a-stale-map.md).
- **Symptom.** `backup` exited 0 without a shard that held a ruling. Its first request had reached a control leader that was paused while the cluster grew.
- **Cause.** The shards came from the status, which a deposed leader builds from its old map.
- **Fix.** The command waits for a status that covers the feed partitions, which come from a confirmed map. The status itself stays unconfirmed, because it must answer during failures. Before protocol version 4 nothing is checked.
- **Cost.** One more request.
- **Test.** `BackupExporterTest.savesAShardThatADeposedControlLeaderOmits`, which fails without the fix.

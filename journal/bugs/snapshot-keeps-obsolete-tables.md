# An idle replica kept replaced table files

- **Found by** CI: `StorageScaleIT` measured 51.7 bytes for each answer, and a rerun 52.7, against its limit of 48. Four other runs had 35.6 to 41.3.
- **Cause.** A snapshot's flush can start a [compaction](../decisions/store-compaction.md), whose inputs the snapshot still links. In both failures, each of the restarted node's three shards held about 100 MB of them beside 225 MB of data. Only further writes would have replaced that snapshot.
- **Fix.** A replica saves a new snapshot once such files exceed 32 MiB and a fifth of the old one, at most every 30 s.
- **Cost.** A directory listing for each replica and second, and an empty log entry for each such snapshot.
- **Tests.** `SnapshotTablesTest` for the detection, and `StorageScaleIT`, which is unchanged and fails only now and then without the fix.

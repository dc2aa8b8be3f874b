# A shard that never formed blocked backups and room lists

- **Found by** a model tester of the operator's tools.
- **Symptom.** An added node died before its shard had formed. Until `cluster.rebuild_delay_ms`, `backup` failed, `GET /v1/rooms` got 503, and `status` said that
  questions cannot run. Feed consumers kept polling the removed partition.
- **Cause.** Every list included shards that have no room, and that the control group may still remove.
- **Fix.** The lists of rooms and partitions omit them. `status`, from which `backup` takes its shards, shows one only as a risk once a replica is down.
- **A backup that had already started** failed too. It now starts again if the status has dropped one of its shards (`BackupExporterTest`).
- **Tests.** `PlacementTest.listsNoShardThatMayStillBeRemoved`, `StatusBuilderTest.newShardThatCannotFormIsOnlyARisk`.

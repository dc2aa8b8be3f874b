# A restored cluster without its restore settings ruled a question again

- **Found by** a model tester of backups.
- **Symptom.** After `cluster.first_shard_id` was removed, a lost ruling changed from 410 to 404 and got another winner, and a key created a second room.
- **Cause.** The setting decided which shards were restored, although the cluster map stores that.
- **Fix.** Once a node has a map, the map decides.
- **Test.** `MapCacheTest.theMapAndNotTheSettingDecidesWhichShardsPredateARestore`.

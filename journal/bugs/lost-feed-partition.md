# A partition that was newer than the backup had no resume cursor

- **Found by** a model tester of backups.
- **Symptom.** Its cursor got 410 without `resume_cursor`.
- **Cause.** No shard serves that partition, and only shards computed the field.
- **Fix.** The node answers with a position that no event ever had, and serves empty pages after it, so that consumers of 0.3.0 do not loop. A node without a shard map gives 503, where it gave 410 for every restored shard.
- **Test.** `RestoredClusterIT.aPartitionThatIsNewerThanTheBackupHasAResumeCursor`.

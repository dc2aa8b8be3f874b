# A running feed consumer reported only its first restore

- **Found by** a model tester of backups.
- **Symptom.** After a second restore, the consumer continued at `resume_cursor` without calling `onRestore` or `handleRestore`.
- **Cause.** Both consumers remembered the reported partitions, so that a retry would not repeat the call.
- **Fix.** They remember the partition with the lost cursor.
- **Test.** `feed-consumer.test.js`, `HostClientTest.reportsASecondRestoreOfAPartition`.

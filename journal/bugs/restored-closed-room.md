# Retention deleted a restored room soon after its close

- **Found by** a tester of backups.
- **Symptom.** 3 of 245 rooms were gone before `retention_s` had passed since their close.
- **Cause.** The period starts with the release of the last seat. A backup between the close and that release holds the older tick and no seats, and the restore restarted the period of open rooms only.
- **Fix.** `restore` gives every header the backup's tick. No log record changes. Cost: a closed room is kept for up to one more `retention_s`, because no backup shows which headers are stale.
- **Test.** `ShardPagesTest.aRoomThatWasClosedWithSeatsGetsAWholeRetentionPeriod`.

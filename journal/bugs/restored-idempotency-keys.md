# A restored idempotency key named a missing or stale room

- **Found by** a tester of backups.
- **Symptom.** 31 of 863 repeated creations got 410 for ever. The end of an upgrade moved a key from its live room to a restored one.
- **Cause.** The oldest restored claim was final, even if the backup lacked its room or the writable shard had its own.
- **Fix.** The writable shard decides. It is offered the newest restored claim whose room is in the backup. Cost: a read and a commit for each creation with a restored key.
- **Test.** `RestoredClusterIT`, `RoomCreationTest.keyKeepsItsLiveRoomAlthoughARestoredShardHasAnEarlierClaim`.

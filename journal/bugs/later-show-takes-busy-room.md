# A later show took a busy room from an earlier one

- **Found by** a model developer, by reading.
- **Symptom.** Two shows shared rooms, and one room was busy when both opened. Each then held a room that the other awaited, and both ended without a winner after 60 s.
- **Cause.** Whichever show looked first got the room.
- **Fix.** A primary gives a room to the shows in the order of their openings. A first version used the order of arrival, which a model tester showed to be lost in a failover.
- **Test.** `ShowTest.laterShowDoesNotTakeABusyRoomFromAnEarlierOne`.
- **Still open.** Two openings within milliseconds, as with one `open_at`, can have opposite orders in two shards, as can two whose root has restarted without the time of its opening. Preventing that needs a reservation in every shard before any room opens, which would make each show wait for its slowest shard.

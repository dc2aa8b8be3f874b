# The roster migration dropped players, undid removals and skipped restored shards

- **Found by** a tester of upgrades.
- **Symptom.** After an upgrade from 0.1.0, 202 of 265 listed players remained. 14 of 1,501 removed players were listed again. The replicas of a restored shard listed 200, 200 and 0 players.
- **Cause.** All replicas adopted the primary's list, which may be the shortest. Its page was read from committed state, but logged after pending removals. Restored shards were taken to be equal.
- **Fix.** Each replica logs its joined players with `MergeRoster`, and all adopt the union. While that runs, the state machine records each removal, and skips those players. Rebuilding the roster from the departure records would list players whom the host has removed. Cost: it waits for protocol version 4 and for every replica, and logs the roster once for each. Until then only the primary lists players, and stores are not compared. Players whom 0.3.0 has already dropped stay unlisted.
- **Test.** `RosterMergeTest`; `listsAPlayerWhomTheMigrationOfAnEarlierReleaseDropped` is expected to fail.

# Retention deleted a room at its close, or closed an active one

- **Found by** a tester of the host API, and a tester of backups.
- **Symptom.** After a commit stall, `room_deleted` followed `room_closed` within milliseconds. A room was closed right after a confirmed change. A room restored by 0.2.0 was closed without an event.
- **Cause.** The primary decided on committed state, and appended an unconditional close behind pending ticks and changes. The clock also ran before a restore had its feed gap.
- **Fix.** The record `ExpireRoom` decides alone. One tick is in flight at a time, and counts from the last one's commit. Cost: retention pauses until every member reads protocol version 4, and until a restore has finished.
- **Test.** `PipelinedCommandTest`, `RoomCommandsTest.retentionAwaitsTheEndOfAnUnrecordedRestore`.

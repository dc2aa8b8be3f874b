# Refused writes put erased data back into the log

- **Found by** a tester of the host API.
- **Symptom.** Log files held the prompt of a deleted room while no erasure was pending.
- **Cause.** Each request was logged whole, and refused afterward.
- **Fix.** A write to a deleted room, or a repeated judgement, logs a record without data. Cost: one read of the store.
- **Test.** `RoomCommandsTest.aRepeatedJudgementAndWritesToADeletedRoomLogNoData`.

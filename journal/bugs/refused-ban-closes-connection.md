# A refused ban or removal closed the player's connection

- **Found by** a model tester's history checker.
- **Symptom.** The host got 409 `room_closed`, and the player `banned` or `removed`.
- **Cause.** The seat was released at the proposal, although a pending close made the record ineffective.
- **Fix.** Behind a close, the seat is released only after the record has taken effect.
- **Cost.** If that close is refused, a join in the same commit is closed but stays listed; see [join-during-removal](join-during-removal.md).
- **Test.** `RoomCloseRaceTest.onlyAnEffectiveWriteSetsTheCloseReason`.

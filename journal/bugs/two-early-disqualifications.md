# Two disqualifications in an open question stopped every replica

- **Found by** a tester of the host API.
- **Symptom.** Every node exited as it applied the ruling, and again at each start.
- **Cause.** Completing the first judgement reread all stored ones, of which the later had no outcome yet.
- **Fix.** The search for late winners gets only the completed judgements. The log was intact, so a stopped cluster starts again. No cost.
- **Test.** `RoomCommandsTest.anEarlyDisqualificationOfTheWinnerMayPrecedeAnother`.

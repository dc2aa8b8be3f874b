# A refused erasure removed the player from an open question

- **Found by** a tester of the host API, and a history checker.
- **Symptom.** 409 `question_open`, but the player was disconnected and lost.
- **Cause.** The check ignored an opening that was proposed but not committed.
- **Fix.** The check awaits such records, and the erasure is proposed in the same step as the check. Cost: 429 if openings are pending during 8 successive commits.
- **Test.** `PipelinedCommandTest.anErasureThatAnOpeningPrecedesHasNoEffect`.

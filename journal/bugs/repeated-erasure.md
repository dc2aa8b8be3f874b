# A repeated erasure skipped questions

- **Found by** a tester of the host API.
- **Symptom.** An answer stayed readable in a closed room after the 204.
- **Cause.** The repetition kept the progress of a pass that began while the answer could still win.
- **Fix.** A request is answered only by a pass that began in this term, with no close, judgement or join since. Cost: a second pass otherwise.
- **Test.** `RoomCommandsTest.aRepeatedErasureVisitsTheQuestionsOfAnEarlierTermAgain`.

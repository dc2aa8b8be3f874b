# The late-winner counter missed disqualifications

- **Found by** a tester of the connectors.
- **Symptom.** An outcome listed a late winner while the counter was 0.
- **Cause.** Only the arrival of an answer counted.
- **Fix.** The primary also counts the late winners that a judgement reports. No cost.
- **Test.** `LateWinnerTest.disqualificationReportsALateAnswerThatBeatsTheSuccessor`.

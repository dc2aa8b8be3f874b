# A question that was voided while open told players their grade

- **Found by** a model tester, by reading.
- **Symptom.** The ruling frame had `you.correct`, although the manual says that such a question reveals nothing, and the host may ask it again. The same held at the time limit.
- **Cause.** Only shows hid the grade.
- **Fix.** The gateway omits it from every ruling that ranks nobody. The host still reads it.
- **Test.** `WithheldRulingTest.questionThatIsVoidedWhileOpenTellsNoPlayerTheirGrade`.

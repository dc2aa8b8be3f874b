# A new primary kept a voided question open

- **Found by** a tester of the host API.
- **Symptom.** A question with a durable void took answers and got a winner.
- **Cause.** Only the callback of the void proposed its ruling.
- **Fix.** A new primary completes committed voids and closes. No cost.
- **Test.** `PipelinedCommandTest.aNewPrimaryRulesAVoidedQuestion`.

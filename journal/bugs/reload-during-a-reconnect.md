# A page that was reloaded during a reconnect missed a question

- **Found by** the simulation, in seed 8413067 of an earlier commit.
- **Symptom.** The player's timeout ended, a question opened, and it was ruled 0.9 s before their join.
- **Cause.** A page without a connection cannot announce its reload, which starts the join again. Only a player who had fallen silent kept the next question open for a return.
- **Fix.** So does one whose timeout after a reset has ended within a reconnect allowance before the opening. A later join than 1.1 s after the opening has met more link delay than is promised.
- **Test.** `PresumedFaultTest.pageThatIsReloadedDuringAReconnectGetsAQuestionThatOpensJustBeforeItsJoin`. The seed no longer replays.
- **Cost.** A question that opens within 8.2 s of such a timeout lasts at least 1.1 s.

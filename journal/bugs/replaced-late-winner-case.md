# Two regression cases of late answers no longer reach their assertions

- **Found by** CI, as setup errors. A developer who wrote neither the fixes nor their tests checked the replacements.

## `upgrade_hides_late_winner`

- **Cause.** The node closes the stalled connection with 4002. The case's player joins again but never resends its answer, so it gets no reply.
- **Evidence.** In a copy of the case, the player resends on a new connection. After an outage of 12 s, that answer was still awaited and got a receipt.
  With the outage extended to 0.5 s past the ruling, it is refused as `late`. This release then lists the player in `late_winners`, and 0.3.0 does not. Each ran once.
- **Tests.** `LateWinnerTest.outcomeListsAnAnswerOfProtocolVersion2AfterTheUpgrade` has no outage, and checks neither the refusal nor the winner.
  `outcomeListsAnAnswerOfProtocolVersion2ThatIsResentAfterAnOutage` adds those and a restart. Neither runs release 0.2.0 or the HTTP API.

## `prize_show_closes_before_late_answer`

- **Cause.** The room awaits the delayed answer, which wins.
- **Test.** "waits for late answers before it closes a room" in `web/test/example/ledger.test.js`. It fails if the example does not wait.
- **Changes to the test.** The answer follows the ruling by 3 s instead of 0.5 s, so that another review cannot hide a missing wait.
  Two races are gone. The question could open before the winner had joined, so the show now invites both players.
  Control pongs could disprove the late answer's reaction time, so it now arrives on a new connection.

# Slow joins stopped every timeout, without a cap

- **Found by** a model's review, in virtual time.
- **Symptom.** One event loop that was overloaded for half of the time held a question with one vanished player until the time limit, and it had no winner.
- **Cause.** A join that waited for 500 ms stopped the primary's clock like a refused one: for twice the duration, and without a limit.
- **Fix.** A node that only delays joins adds that delay once, as a presumed fault, whose cap of 40 s ends in an `unconfirmed` ruling. A node that is paused or refuses seated players still stops the clock until the time limit,
  because a player whom the service has kept out must not lose to a slower one.
- **Tests.** `PresumedFaultTest.slowJoinsExtendATimeoutUpToTheCap`, and `DisturbanceTest.wallTimeLimitIsReportedAndLeavesNoWinner` for refusals.

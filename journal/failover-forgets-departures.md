# A failover forgets that the last clients departed

- **Found by** a model tester of the [fix for departures](departures-stop-the-wait.md).
- **Symptom.** All clients of a shard ended their sessions, one without an answer, and the primary then failed. A question of 4 s took 48 to
  65 s. If that player had been lost instead, it had no winner.
- **Cause**, by reading. The times of departures are not replicated, so the new primary hears no client and presumes an outage.
- **Open.** No fix was tried.
- **Test.** `KnownTimingIssuesTest.questionHasAWinnerIfThePrimaryFailsAfterTheLastDeparture`, expected to fail.

# After a slow opening and a failover, an impossible time was accepted

- **Found by** a model tester of the time bounds, before the release.
- **Symptom.** The opening took 400 ms to commit, and the primary was killed. A time 300 ms beyond the round trip was accepted.
- **Cause.** The fix for a lagging primary fell back to the age from the proposal, which only a new session's timer can include.
- **Fix.** A connection from before the opening is bounded by the age of the room's first prompt.
- **Test.** `InheritedAgeTest.durationOfASlowOpeningExcusesNoTimeAfterAFailover`.

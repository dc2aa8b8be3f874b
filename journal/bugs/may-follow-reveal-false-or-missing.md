# `may_follow_reveal` was false after a failover, and missing from late answers

- **Found by** model testers, by reading.
- **Symptom.** If a shard's primary changed between the survey and the opening, all its answers had the mark. A late answer never had it.
- **Cause.** The bound was on the old primary's clock, and the new one assumed the worst. The late answer's path did not look at the bound.
- **Fix.** The new primary refuses the opening with a reading of its clock, and the API node converts the bound again. A late answer is compared with its question's bound, and has the mark if the primary no longer knows that.
- **Tests.** `WithheldRulingTest.timeOfAnotherClockIsRefusedWithAReadingOfThisOne` and `lateAnswerMayFollowAReveal`, and `BulkOpeningRoutesTest.newPrimaryGetsTheRevealTimeOnItsOwnClock`.
- **Cost.** One more round trip to that shard.

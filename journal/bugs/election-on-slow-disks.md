# No election finished on slow disks

**Found by** the fault tests, and shown again by a model tester of membership.

**Symptom.** With fsyncs of 2.5 s, shards had no leader a minute after a crash.

**Cause.** A vote takes two fsyncs, which outlasted both the request's timeout and the candidate's timer.

**Fix.** The timer waits while the candidate, or a member that granted its pre-vote, stores a vote. The request's timeout
grows with the candidate's own write, and doubles after a timeout.

**Cost.** If a member falls silent between pre-vote and vote, a split election is repeated only after 3 s.

**Test.** `QuorumSafetyTest.electionOutlastsSlowVotes`.

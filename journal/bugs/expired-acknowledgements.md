# A paused leader counted the acknowledgement of a lost disk

**Found by** reasoning, and shown by a model tester of storage.

**Symptom.** With five replicas, one question was committed with two winners.

**Cause.** A replica recovers without a silent member after four election timeouts, but only a timer, which each pause
defers, ended that leadership.

**Fix.** Before the library sees an acknowledgement or a vote, `SupportExpiry` checks that no uncommitted one is older than
that time, counted from its request or a later heartbeat. Otherwise the leader steps down, or the vote is dropped.

**Cost.** None with three replicas. It assumes equal election timeouts, and a monotonic clock that runs during a pause.

**Test.** `QuorumSafetyTest`, with real replicas in `leaderOfFiveCommitsNothingWithTheExpiredAcknowledgementOfAStoppedNode`.

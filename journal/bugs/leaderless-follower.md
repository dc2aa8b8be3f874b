# Status hid a follower without a leader

Found by a tester of membership.

**Symptom.** A restart after a status without risks stopped every shard.

**Cause.** Heartbeats did not state contact with the leader.

**Fix and cost.** They do now. A [failed link between two followers](follower-link.md) needed probes.

**Test.** `StatusBuilderTest`.

# A healthy follower lacked published rulings

**Found by** trials of the commit path, and then documented as a limit.

**Symptom.** After the loss of two nodes, `recover` dropped rulings of the last 200 ms in shards with 1,000 or more seats.

**Cause.** The leader deferred the entries for its second follower, to send them in batches.

**Fix.** Every entry goes to all followers at once, and the pacing code is deleted.

**Cost.** More requests and fsyncs in a burst; not measured again ([commit-path](../decisions/commit-path.md) has the earlier gain).

**Tests.** `FollowerLagIT`, which fails on 0.3.0, and `ReplicatedLogTest.everyEntryOfABurstIsSentToBothFollowersAtOnce`, written after the removal.

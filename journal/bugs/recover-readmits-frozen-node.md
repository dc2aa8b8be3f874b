# A frozen node that was declared lost stopped the recovered shards

**Found by** a model tester of the fixes to recovery.

**Symptom.** A node was frozen during `recover`, and then resumed. It was made a member again, and exited because the new history
contradicted its applied entries. Shards with two members then had no leader. No wrong answer was seen.

**Cause.** A replica compared its log with the resets of the others only after a start.

**Fix.** A replica drops each Raft request and response of an epoch whose reset it lacks, and asks the sender for that reset. It then adopts
the reset with its term, or stays out as it would after a start. A leader adds only a member that reports the same resets, and a node
with one excluded replica reports none to a leader. Only a reset's survivors elect its first leader, because two lost nodes are
still a quorum in their own logs.

The first version dropped only those messages. The test showed an excluded candidate that won with a vote in flight, so an excluded
replica now drops every response too.

**Cost.** A node of 0.3.0 cannot join a recovered group.

**Limit.** Lost nodes that reach each other, and no survivor, continue the earlier history.

**Result.** On real processes, the node exited and all three shards gave 503 before the fix. After it, the node is not ready, and they serve.

**Test.** `ReplicaRecoveryTest.runningNodesThatWereDeclaredLostRejoinOnlyWithoutDiscardedEntries`.

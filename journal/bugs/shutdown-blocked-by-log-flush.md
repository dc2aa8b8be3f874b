# A node took 60 s to stop on SIGTERM

**Found by** a model tester of client histories, in 1 of 46 simultaneous stops of three nodes.

**Symptom.** Closing one replica took 60 s. Meanwhile the node's other replicas won elections, with its client port closed.

**Cause.** A stopping leader told this replica to start an election, which flushes the log. `LogManagerImpl.offerEvent` checks
`stopped` and then queues the flush, without a lock. The replica's own shutdown ended the disk thread between the two, so the
flush never returned, and `RaftReplica.close` waited for its executor until the timeout.

**Reproduction.** The original stop has no thread dump. 688 simultaneous closes of a group in one JVM never hung. With a new JVM for each
close, and the close timed to the election, 4 of 80 hung, all in `handleTimeoutNowRequest`, `electSelf`, `getLastLogId`. The likely reason: the gap
contains a lambda, which its first call must link, and the elections of a new cluster skip the flush because the log is empty.

**Fix.** `LockingLogManager.join` waits for running flushes before it ends the disk thread. That covers votes and pre-votes too.
Nothing calls `getLastLogIndex(true)`, which has the same gap. A shorter timeout would only have hidden the blocked thread.
With the fix, 0 of 80 such closes hung.

**Cost.** One read lock for each flush, which only elections use.

**Test.** `LockingLogManagerTest.completesAFlushThatRacesWithShutdown`. Its first version passed without the fix: it resumed the flush
as soon as `join` had returned, and the disk thread exits slightly later.

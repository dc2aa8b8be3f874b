# `recover` committed a survivor's uncommitted entries

**Found by** a model tester of the fixes to recovery.

**Symptom.** A primary was cut off, and logged a ruling and a room's close without a quorum. The other two replicas published
different results, and were then lost. After `recover`, the survivor served its own ruling with another winner, and 404 for
a published ruling of the room that it took for closed.

**Cause.** The reset continued from the survivor's whole log. `MarkHistoryLoss` followed those entries, and discarded only what was still open.

**Fix.** The entries after the last known commit index may or may not have been published, so they can be neither served nor denied.
`HistoryReset` states the highest commit index of the survivors, and no replica applies a later entry of the earlier history. The affected
rooms are then open at `MarkHistoryLoss`, and get 503 `data_may_be_lost`. The command prints the number of such entries.

SOFAJRaft forgets the commit index at a restart, so `CommitTracker` restores a lower bound from a file that is written 20 ms after a
commit, and synced within a second. A disk of 0.3.0 lacks the file. The log then proves its last checkpoint
but one, because a leader appends a checkpoint only after it has applied the previous one.

**A regression of the first fix,** found by a model tester: it also skipped entries when only one disk of three was lost and the survivors had
restarted. That lost 4 of 2,123 published rulings after a kill, and 931 of 1,655 without the commit files, within the failure model. Now entries are
skipped only if a quorum of disks is lost or wiped. Otherwise the whole best log counts, as in Raft.

**One lost and one old disk.** The logs then equal those of a group in which the second replica lagged, and the lost one committed the
third's tail. Two facts outside the logs tell them apart, and either now makes `recover` skip the tail:

- The second disk's term is below its watermark, so it counts as wiped. Replacing the tail needed a later term. The log position is no
  such proof, because a leader can shorten an intact log. Two such disks also stop their group until `recover`.
- The leader of the highest reported term still runs, and so knows every commit of that term. A later term would show on an intact disk.

**Open.** If the old disk's machine has rebooted, and the third replica followed or has restarted, every surviving disk and process is
equal in both histories. Skipping would lose a published ruling to one lost disk, as the regression above did, so the tail counts. Only a
second replicated fsync before each publication could separate them. An operator who knows that a disk is old can declare it lost.

**Rejected without a trial.**

- Truncating the logs needs the library's private state, must survive a crash, and can remove the last membership. Skipping needs only
  that a replica knows the reset before it gets an entry, which [a frozen node](recover-readmits-frozen-node.md) requires anyway.
- Trusting the tail of a follower of three. A leader sends an entry before its own write, so it can restart without it.
- Saving the entries in a file would keep data beyond an erasure.

**Cost.** After the loss of a quorum, a published ruling that a survivor holds gets 503 if its commit had not reached that survivor: one heartbeat, 20 ms more after
a kill, and 1 s after a power loss. [Without the file](recover-of-earlier-release.md), nothing is skipped. A busy replica writes 24 bytes up to 50 times a second and syncs them once a second, in the background.

**Limit.** The best log is assumed to hold what any survivor knows to be committed. By reasoning, that fails if a survivor learned of
the commit of an old term's entry, got no entry of the committing term, and another survivor has a rival entry of a term between the two.

**Result.** On real processes, a cut-off primary logged a room's close. A later, lost ruling read as 404 on all three nodes before the
fix, and as 503 after it.

**Tests.** `ReplicaRecoveryTest`: `overrideDoesNotApplyAnUncommittedEntry`, `overrideOfOneLostDisk*`, and `overrideWithALostAndAnOldDiskAppliesNoUncommittedEntry`,
whose variant `AfterARestartAndAReboot` is expected to fail. Its former version restarted the survivor and kept the watermark, which now passes.

# `recover` commits a survivor's uncommitted entries (open)

**Found by** a model tester of the fixes to recovery.

**Symptom.** A primary was cut off, and logged a ruling and a room's close without a quorum. The other two replicas published
different results, and were then lost. After `recover`, the survivor served its own ruling with another winner, and 404 for
a published ruling of the room that it took for closed.

**Cause.** The reset continues from the survivor's whole log. `MarkHistoryLoss` follows those entries, and discards only what is still open.

**Status.** Not fixed, and no fix was tried, for lack of time.

**Design.** The entries after the last known commit index may or may not have been published, so they can be neither served nor denied.
Each replica stores a lower bound of its commit index with its log, and reports it. `HistoryReset` takes the highest one as its base, and
the survivors truncate their logs to it before they advance their terms. The affected rooms are then open at `MarkHistoryLoss`, and
get 503 `data_may_be_lost`. The truncation must survive a crash and keep the last membership. It hides published rulings after the
bound, so the removed entries should be saved for the operator.

**Test.** `ReplicaRecoveryTest.overrideDoesNotApplyAnUncommittedEntry`, expected to fail.

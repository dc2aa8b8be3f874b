# `recover` skipped the published rulings on a disk of an earlier release

- **Found by** a model tester of upgrades.
- **Symptom.** A survivor that had last served with 0.1.0 answered 503 `data_may_be_lost` for 9 of 9 rulings that it held. Release 0.3.0 kept them.
- **Cause.** [Skipping uncommitted entries](recover-commits-uncommitted-entries.md) took a lower bound of the commit index for a close one. Without
  `commit-v1`, only checkpoints raise it, and 0.1.0 logs none.
- **Fix.** Entries are skipped only if a holder of the best log has tracked its commits. Below protocol version 4, a start deletes the file, because
  an earlier release may have run since it was written.
- **Open.** Such a log's unpublished tail becomes final, as in 0.3.0. Nothing on the disk says where it starts, and skipping lost published rulings.
- **Tests.** `ReplicaRecoveryTest.overrideWithoutACommitFileKeepsTheWholeLog`, which replaces a test that required only the first entry, and
  `overrideWithoutACommitFileAppliesNoUncommittedEntry`, which is expected to fail.

**Why no rule can do better for a disk of 0.3.0.** A leader logs a ruling and is killed. In one history a follower had acknowledged it, and it was published. In the other it
was cut off, and the followers published another. Both followers are then lost. 0.3.0 stores no commit index, so the leader's disk is the same in both. Keeping the entry is wrong in the
second history. Skipping all that the log cannot prove withholds published rulings in the first.

# A roster page behind a deletion stopped every replica

- **Found by** `RandomHistoryTest`, which runs seeded sequences of all host requests and player inputs, with held commits,
  failovers and restarts, and compares the stores of two replicas.
- **Symptom.** Applying a page of the roster migration threw, and would throw again at each restart.
- **Cause.** The page was read while the deletion of its last room was pending. The scan skips a deleted room by starting after
  it, which lay past the end of the page's range.
- **Fix.** The scan ends there. A cluster that this has stopped starts again.
- **Test.** `MigrationBehindDeletionTest`.

# Another cluster's watermarks stopped three intact disks

- **Found by** a model tester of the fixes to recovery.
- **Symptom.** After another cluster had run at the same paths, the original one waited for `recover`.
- **Cause.** A regression of [counting old disks as wiped](recover-commits-uncommitted-entries.md): a watermark is named by node and path alone.
- **Fix.** It states its cluster ID, and proves a rollback only within that cluster.
- **Test.** `ReplicaRecoveryTest.watermarksOfAnotherClusterStopNoIntactDisks`.

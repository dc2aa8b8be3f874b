# An old copy of a sole member passed the check after another old copy

- **Found by** a model tester of the fixes to recovery.
- **Symptom.** A partitioned node started from an old copy, and then from [one with a single member](old-copy-of-sole-member.md). It ruled a published question again.
- **Cause.** `ReplicaWatermark.verifyDisk` cleared the term and position at the first start, so the second disk was behind nothing.
- **Fix.** Within one cluster, the file keeps both until the replica is admitted. The members' reports then replace them.
- **Not tested.** A start with an empty disk in between. By reading, it can delete the watermarks as orphans, which equals a reboot.
- **Test.** `ReplicaRecoveryTest.oldDiskOfASoleMemberIsRefusedAfterAStartFromAnotherOldDisk`. On real processes, the node now exits with the reason.

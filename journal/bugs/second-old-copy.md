# An old copy of a sole member passed the check after another old copy

- **Found by** a model tester of the fixes to recovery.
- **Symptom.** A partitioned node started from an old copy, and then from [one with a single member](old-copy-of-sole-member.md). It ruled a published question again.
- **Cause.** `ReplicaWatermark.verifyDisk` cleared the term and position at the first start, so the second disk was behind nothing.
- **Fix.** Within one cluster, the file keeps both until the replica is admitted. The members' reports then replace them.
- **An empty disk in between** deleted the watermarks as orphans, which equals a reboot. A node now keeps its own, at 4 KiB for each replica that it has had since
  the boot (`ReplicaFilesTest`).
- **Test.** `ReplicaRecoveryTest.oldDiskOfASoleMemberIsRefusedAfterAStartFromAnotherOldDisk`.

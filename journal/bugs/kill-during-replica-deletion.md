# A kill during the deletion of a replica stopped its node for good

- **Found by** a model tester of storage.
- **Symptom.** Once the group was assigned to the node again, each start ended with code 70.
- **Cause.** The files were deleted in place, and the rest was started as a replica.
- **Fix.** The directory is first moved durably into `pending-deletion`, which each start removes.
- **Test.** `ClusterIdentityTest.interruptedDeletionLeavesNoPartOfAReplicaAndEndsAtTheNextStart`.

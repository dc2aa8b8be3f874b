# Four rare stops and delays around repairs and upgrades

All were known issues or leads from reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `recover`, a crash of all nodes as two replacements joined needed `recover` again | SOFAJRaft makes a replica a member once it is within 64 entries of the end. Both could still count as wiped, and they are a quorum | If the added replicas are a quorum, the leader first appends 64 empty entries | `ReplicaRecoveryTest.groupContinuesAfterAllNodesCrash*` |
| A read-only key could delay an erasure for ever, with one checkpoint or overlapping ones | The erasure needs a moment without an older view of the store | After an hour of failed waits, it closes the replica's checkpoints, and a backup starts again | `ErasureDeadlineTest` |
| A new primary whose map still had protocol version 5 would stop at a record that a logged show needs | It took the version only from the map | A committed record of version 6 also raises it | `HostedEnvironmentTest`, and `ReleasedLogTest` for the converse |
| `recover` and `confirm-disk` failed for a name whose first address is not the node's | Only a later request tried the next address | A request to an address tries each once | `ConnectorTest` |

Adding the replacements one at a time was rejected: the group would have two members while the second copies its snapshot, and then stop at one failure.

**Limits.** A shard whose export takes over an hour cannot be saved while an erasure waits for it. A primary with a stale map that has its version 6 records only from a snapshot can still stop once.

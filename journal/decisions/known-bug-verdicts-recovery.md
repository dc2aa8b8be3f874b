# Verdicts on the known bugs of recovery and operation

## Fixed

| Bug | Fix | Test |
|---|---|---|
| `recover` discards rulings that a surviving disk holds | [It refuses](../bugs/recover-discarded-surviving-rulings.md) while `confirm-disk` would keep them. For two lost nodes, see below | `RecoveryPlanTest`, `RecoverCommandIT` |
| A clock step revives a lone survivor's former machine | [The lease also uses the uptime](../bugs/proofs-lost-in-a-start.md) | `WatermarkFileTest.ageIsAtLeastTheDifferenceOfTheUptimes` |
| `recover` leaves no leader after an unfinished membership change | [It ends the joint configuration](../bugs/recover-discarded-surviving-rulings.md#no-leader-after-recover) | `ReplicaRecoveryTest.overrideEndsAJointConfiguration*` |
| All nodes crash as replacements join, and `recover` is needed again | [They hold the log first](../bugs/recovery-leftovers.md) | `ReplicaRecoveryTest.groupContinuesAfterAllNodesCrash*` |
| Two restores share a shard ID, and a cursor skips payouts | [Cursors name their cluster](random-history-ids.md), which lists what remains | `OtherClusterTest` |
| Losing all disks loses everything since the last backup | `backup --follow`, and consumers that wait for archived events | `ContinuousBackupIT` |
| Any full key does anything unrecorded, and a revocation needs every node | Scoped keys, the audit log and `keys revoke` | `ScopedKeysIT`, `AuditIT` |
| A read-only key delays an erasure for ever | [At most an hour](../bugs/recovery-leftovers.md) | `ErasureDeadlineTest` |
| A backup fails just after a new shard's node dies | [It starts again](../bugs/unformed-shard.md) | `BackupExporterTest` |
| `status` advises `confirm-disk` for an empty disk, and that command's message about a node of 0.4.0 is false | The advice names `recover` then. A node of 0.4.0 shares no protocol version with this release, and the handshake says so | `UnprovenDiskRiskTest`, `HandshakeTest` |

## Impossible

In each, a second history gives the nodes the same observations, and needs the opposite result.

| Bug | The second history |
|---|---|
| With two of three nodes lost, `recover` gives up a published ruling that the survivor stored without learning of its commit | The lost nodes overwrote that entry in a later term, and published another ruling. The question gets `data_may_be_lost`, never another winner |
| `confirm-disk` accepts an old copy, or `recover` a node that is only cut off | The copy is the current disk, and the missing node has failed just after it was taken; or that node is really lost. Every case with evidence [is refused](proving-a-disk-current.md) |
| With one replica down, a shard stops after another's machine crashes, or after both others restart together | The restarted disk is an old copy, and the missing node alone holds a published ruling. Planned stops and process restarts [have proofs](proving-a-disk-current.md) |
| Two recoveries from copies of one disk draw one epoch | Their inputs are equal, so only the probability can be chosen. It is 1 in 1,100,000, and [an overwrite needs 1 in 4 × 10^12](../bugs/last-recovery-issues.md#two-recoveries-with-one-epoch) |
| Another cluster's file from before 0.4.0 passes, if it was exchanged before the upgrade | [The same bytes are the node's own](indistinguishable-origins.md). A later exchange is detected |
| Players and flags that every replica dropped in an upgrade from 0.1.0 stay lost | The store never had them |
| A replacement that met the first of two separately recovered survivors needs an empty disk again | The first is the history that the operator keeps. `ReplicaRecoveryTest.replacementThatMetTheFirstSurvivor*` is expected to fail |

## Open

| Bug | State | Test |
|---|---|---|
| A diverged store serves different old data until it is compared | [Up to 16 times faster](replica-digest.md#longer-ranges-for-large-stores), but still hours, and never on an idle shard. No cause is known. The flags of 0.1.0's refused answers can still differ between nodes | `StoreDigestTest` |
| Emptied founders that no member reaches form a second cluster | [The wait is now up to a minute, and a later contact ends the false 404s](indistinguishable-origins.md). A format command would fix it, but adds a step to each installation | `ControlRecoveryTest.emptiedFounders*` is expected to fail |
| A drain strands tokens that the host minted | No node learns their expiry. An option on the drain would be a new feature | `MapPlannerTest.drainKeepsOneEndpointOfAMintedToken`, expected to fail |
| SOFAJRaft keeps a lock if `stepDown` throws | No trigger is known, and no fix was tried | `RaftLibraryTest`, expected to fail |
| Peer certificates neither expire nor can be revoked | Replacing the authority revokes all. No fix was tried | `AuthorityRotationTest` |
| The key that derives from `stamp_key` stays published by default | [One attempt failed](remaining-limits.md). A fix needs the cluster and its backups to record whether that key has signed | `ClientSecurityTest.generatedKeysDoNotTrustTheStampKey`, expected to fail |
| A read-only backup takes an answer window for each shard | It is slow, not wrong. Opening all checkpoints at once would let them expire during the wait | None |

# After `recover` with one lost and one old disk, lost rulings read as 404

**Found by** a model tester of the fixes to recovery.

**Symptom.** Two replicas published rulings while the third was down. One was lost, and the other returned with an old disk.
After `recover`, the rulings read as 404, and their questions opened again. The command also exited with 0 after `NOT recovered`.

**Cause.** `RecoveryPlan` counted only lost and wiped disks when it decided on a history reset.

**Fix.** If a member is lost, a replica that has not caught up since its start counts too. Without a lost member it does not,
so that running the command during an ordinary start ends no game. A shard that is not recovered makes the exit code 1.

**Cost.** One lost node of three and one reboot end the shard's open games, even if the disk was current. So does running the
command within seconds of a survivor's restart.

**Tests.** `ReplicaRecoveryTest.overrideWithALostAndAnOldDiskStartsAnEpoch`, `RecoverCommandIT`.

# `recover` discarded rulings that a survivor held

- **Found by** a model tester: one node lost, one rebooted with its intact disk, and the manual's example. Up to 3 of 20 published rulings became `data_may_be_lost`.
- **Cause.** An unproven disk counted as lost, so the plan kept only the known commits. `confirm-disk` would have kept all.
- **Fix.** Unless the lost and wiped disks alone are a majority, the plan changes nothing, and names `confirm-disk` and the new `--disks-may-be-old`. That also covers
  a repeated `recover` on a rebooted lone survivor. Nodes refuse the command of 0.5.0, because the command makes the plan.
- **A replica that is catching up** also counted as unproven, but ignored `confirm-disk`. It now takes the statement, unless its start had evidence of an old disk.
- **Cost.** A script that relied on the reset needs the option.
- **Tests.** `RecoveryPlanTest`, `ReplicaRecoveryTest`, `RecoverCommandIT`, and the simulation's invariant `NO_AVOIDABLE_RESET`.

## No leader after `recover`

SOFAJRaft's `resetPeers` does nothing if the new half of a joint configuration equals its argument, so elections still needed the lost members. A model tester found that in the library's source.
`RaftNode.resetMembers` now clears the old half and steps down. The simulation's model also compares in order and refuses during a leader's change, as the library does.
Test: `ReplicaRecoveryTest.overrideEndsAJointConfiguration*`.

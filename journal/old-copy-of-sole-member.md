# One old disk gave two winners if its log had a single member

- **Found by** a model tester of the fixes to recovery.
- **Symptom.** A survivor's disk was copied after `recover`, and put back after the replacements had joined. Cut off at its start, the node ruled a published question again.
- **Cause.** The only member of a log elects itself before any report.
- **Fix.** The watermark also holds the group's member count. `SoleMemberCheck` refuses a disk that is behind it and has no other member, at every start. A node
  that never had peers can still be put back to a copy.
- **Open.** After a reboot, the copy equals a group that has not grown. Waiting for the map's other nodes would make every restart of a lone survivor
  need `recover` again, and would not cover a cluster that grew from one node. It was not built.
- **Two survivors of five** did the same. A logged membership that is a minority of the map's now waits for the others after a restart, unless it has a leader.
  That costs a repeated `recover` if a survivor restarts before any replacement. Copies whose map already shows the smaller group are not covered.
- **A second old copy** passed the check, which has [its own entry](second-old-copy.md).
- **Tests.** `ReplicaRecoveryTest.oldDiskOfASoleMember*`, of which the reboot is expected to fail, and `oldDisksOfAFormerQuorumServeNoOldStateAfterAReboot`.

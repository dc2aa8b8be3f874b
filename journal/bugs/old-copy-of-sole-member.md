# Old disks from a time of fewer members gave two winners

- **Found by** a model tester of the fixes to recovery.
- **Symptom.** A survivor's disk was copied after `recover`, and put back after the replacements had joined. Cut off at its start, the node ruled a published
  question again. So did two survivors of five.
- **Cause.** A minority of the full group's disks was a quorum of the members in their logs. The only member of a log also elected itself before any report.
- **First fixes.** `SoleMemberCheck` refused a disk behind its watermark, which a reboot defeats. A logged minority of the map's members waited for the others,
  which missed three or four logged members of five, and a repeated `recover` then took the old log for complete.
- **Fix.** If a log has fewer members than the map, `RecoveryRule` allows for a minority of the *map's* count to be old. Unless the reports still intersect every
  logged quorum, the replica waits for a later log, for proof of a mere restart, or for `recover`, which then starts an epoch. Reports of the map's other nodes
  confirm nothing, because other nodes may have replaced them.
- **The library** elects an only member without a message. `RaftNode` hides that configuration during `init`, and defers the election timer until the rule supports
  the local log. Resuming at admission was wrong: a new test showed the replica electing itself after it had seen the later log.
- **A regression,** found by a model tester: the rule also tested the outgoing members, so a survivor that was killed while its replacements joined needed `recover`
  again. It now tests the new members alone (`RecoveryRuleTest.survivorThatRestarts*`).
- **Also open.** That tester's script stopped a shard once more, when all three nodes were killed before the slow replacements had caught up. The older rule for a wiped
  majority applies: they could also have committed the final configuration and more without the survivor, and then lost their disks. `groupContinuesAfterARestartBefore*` is expected to fail.
- **Cost.** A lone survivor's restart takes 3 s longer. After a reboot, or an upgrade from 0.3.0, it needs `recover` again, which ends its open games.
- **Not covered.** A group whose map has one member starts at once, so that a single node survives a reboot. `SoleMemberCheck` remains for it. Only restored shards
  grow from there, and they rule nothing.
- **Open.** A lone survivor's disk is copied to another machine and runs there. Its former machine, never rebooted, then starts the node while cut off.
  Disk, memory and messages equal those of a mere restart, so only a `recover` after every restart could prevent it.
- **Tests.** `RecoveryRuleTest.reducedGroupWaitsWhileOldDisksMayHideItsGrowth`, and `ReplicaRecoveryTest.*Sole*`; `soleSurvivorThatRanOnAnotherMachine*` is expected to fail.
  On real processes, the old copy answers 503 while cut off, and then catches up. [A second old copy](second-old-copy.md) has its own entry.

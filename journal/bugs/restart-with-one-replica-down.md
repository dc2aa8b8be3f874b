# A restart stopped a shard that had one replica down

Found in a review of the recovery rule, and shown on real processes by a model tester of membership.

**Symptom.** With one node of three down, a restart of a second gave 503 until the first returned, although two intact
replicas ran.

**Cause.** A starting replica could not tell its disk from an old one, so it always needed both other members.

**Options.**

| Proof that the disk is current | Result |
|---|---|
| A token that peers receive at shutdown | Does not cover a crash |
| The boot ID and a watermark in `/tmp` | A container's file system snapshot rolls the watermark back with the data |
| A watermark in shared memory alone | Wrong if the node ran on another machine and then returned to its old one |
| That watermark, and peers that saw no other start | Chosen |

**Fix.** `ReplicaWatermark` records each durable term and log position in a tmpfs before the message that promises it. Each
start has a random incarnation, which its report requests carry. A start on any other disk needed reports that intersect every
quorum, so a quorum that last saw an incarnation of this watermark rules it out. The shortcut applies only after 4 election
timeouts, so that an ordinary start still hears every member, and with it any `recover`.

**Cost.** One write to a tmpfs for each log batch, and one descriptor and 4 KiB for each replica. A reboot, a new container
or a peer before release 0.4.0 gives no proof, and the replica waits as before.

**Tests.** `ReplicaRecoveryTest`: `replicasRestartInTurnWhileTheThirdIsDown`, `oldDiskWaitsAlsoAfterASecondRestart`,
`replicaThatRanOnAnotherMachineWaitsOnItsFormerOne`; `RecoveryRuleTest`.

**A second restart** waited too, if the first had sent its request and ended before the reply: the peer had seen an incarnation that the watermark did not
cover. Such a start has promised nothing, so the next one reuses its incarnation, and the peers see one slow start
(`replicaRestartsAgainBeforeItsFirstReportArrives`).

**Open, because each case looks like one in which serving is wrong.** Let A be down.

| Case | Equal on every running node | Test of the latter |
|---|---|---|
| B's machine reboots | C was cut off, A and B published a ruling, and B returned with an old disk | `replicaThatRanOnAnotherMachineWaitsOnItsFormerOne` |
| B and C restart together, or C before B has caught up | A was recovered alone meanwhile, and is only cut off | `twoRestartedReplicasDoNotConfirmEachOther` |

A token that B leaves with C at an orderly shutdown could cover a planned reboot. It was not built. `twoReplicasServeAfterARebootOrAJointRestartWhileTheThirdIsDown` is expected to fail in both cases.

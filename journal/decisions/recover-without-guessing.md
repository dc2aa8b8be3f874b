# `recover` must not guess

Supersedes the open points of [uncommitted entries](../bugs/recover-commits-uncommitted-entries.md), [disks of earlier releases](../bugs/recover-of-earlier-release.md) and
[old copies of a sole member](../bugs/old-copy-of-sole-member.md).

## Problem

`recover` could make a result final that was never published, or let a lone survivor rule a question twice. Each earlier fix had added a condition, and none of
that code ran under a simulation.

## The simulation came first

`ReplicaAdmission` now holds the decisions of `ReplicaRecovery` without threads, timers or sockets. `GroupSimulation` runs it, with `ReplicaWatermark`,
`RecoveryRule` and `RecoveryPlan`, on a model of Raft with joint consensus. A seed has 120 s of kills, reboots, copied, emptied and moved disks, lost nodes, broken
links, member replacements and operator commands, and takes about 30 ms. It has no delayed messages, pauses or snapshots; the main simulation has the first two.

| Violation in 2,000 seeds, before any change | Seeds | Cause |
|---|---:|---|
| `NO_GUESSED_ENTRY` | 324 | Known: a whole log was applied |
| `NO_SILENT_LOSS`, `OLD_DISK_NEVER_VOTES` | 38 | Known: a lone survivor's former machine |
| `GROUP_RESUMES` | 70 | Mostly new: the library's pre-vote |

## Causes and changes

**A reset applied the whole log whenever skipping might have lost a published ruling.** That traded a visible loss for a wrong answer. Now one rule holds: with a
majority of disks that are known to be current there is no reset, and otherwise only known commits are applied. `ledTerm`, `tracksCommits` and both conditions are gone.
An operator who knows more says so with [`confirm-disk`](proving-a-disk-current.md), which loses nothing.

To keep the loss small, an entry also counts as committed if a quorum holds it and has not left its term. That is Raft's own commit rule, and old copies cannot
fake it. `NO_GUESSED_ENTRY` allows exactly those entries since then, because no rival can have been published.

*Cost.* After one lost disk and a restart of both others, `recover` without `confirm-disk` answers `data_may_be_lost` for a ruling that only one survivor holds
and none knew to be committed. A lone survivor's disk from before 0.4.0 proves only its last checkpoint but one, or its snapshot.

*Rejected.* Storing the peers' incarnations in shared memory would prove a joint process restart to `recover`. It does nothing after a power loss, and a
`confirm-disk` on another machine defeats it.

**The best log was assumed to hold what any survivor knows to be committed.** [By reasoning](../bugs/recover-commits-uncommitted-entries.md) it can hold a rival entry instead;
no seed has shown that. A first check compared only the last terms, and wrongly refused 11 of 15,000 seeds. Reports now state where the terms of their uncommitted
entries start, and `recover` refuses only a real contradiction.

**A lone survivor confirmed its own disk for ever.** Its former machine cannot learn that a copy has run elsewhere.

| Option | Result |
|---|---|
| Never confirm itself | Every process restart needs an operator |
| Start a new epoch at each restart | Ends games, and a forgotten machine's epoch would exclude the real group |
| A lease | Chosen |

The proof expires 15 s after the process's last write to shared memory. An operator's command takes effect on a lone survivor no sooner than 15 s after its start.
So a former machine that still trusts itself was already running when the operator spoke. The age comes from the wall clock: a step back by about the
length of the stop defeats it. A watermark of 0.4.0 has no lease, and is accepted once.

**`resetPeers` changes only memory.** Nothing is published before the next leader has logged its members, but a restart could undo a
`recover` that had reported success. The command now waits for that commit.

## Found by the simulation

| Symptom | Cause | Change |
|---|---|---|
| No leader, even after `recover` | The library refuses the pre-vote of a candidate that the local log does not list. A member that missed a membership change then blocks the added one | Grant it if the candidate's log is later. This replaces the special case for a sole member |
| An old disk voted (1 of 20,000 seeds) | A plan's reports confirmed a proof, although their senders had not seen this start | `evaluateOverride` confirms none |
| An old disk voted (2 of 20,000) | The lost nodes stayed waived. A later round without the best survivor lowered the log position that candidates need | The override covers one round |
| A replica removed an applied entry (1 of 15,000) | The new members included a holder of the best log, but a quorum of the others did not wait for it | No survivor supports a shorter log |
| No leader | Only a joining replica held a log | It becomes a member |

**The first version missed six of six mutations** of the disk proofs in 2,000 seeds, because a wrong confirmation rarely leads to a vote. It now checks each confirmation
against what the node has acknowledged, waits out leases, and has one compound fault around a planned stop. In 1,000 seeds each:

| Mutation | Failing seeds |
|---|---:|
| Peers confirm any incarnation | 211 |
| A token needs no witness | 63 |
| `confirm-disk` ignores absent witnesses | 34 |
| A token leaves the proof in shared memory too | 20 |
| No lease | 14 |
| A confirmation leaves the watermark at 0 | 1 |

That version found more. Each needs an old disk after `recover`:

| Seeds | Cause | Change |
|---|---|---|
| 30 of 5,000 | Epochs are random, so a copy from another recovery of the same log exceeded the watermark | The proof needs the same epoch |
| 1 of 8,000 | A peer missed a start that `recover` admitted, and confirmed the start before it | The plan makes it forget that start |
| 1 of 20,000 | A second `recover` took a lone member for current that was admitted but had not caught up | It counts as unproven |
| 1 of 30,000 | Copied entries replaced the members from `resetPeers` with an earlier sole membership | `canLeadAlone` |

**A wrong invariant.** "A node votes once in a term" failed in 1 of 20,000 seeds: the voter and a candidate that had lost both returned with old disks. Nobody
counts such a vote. The check is now one leader for each term.

## Result

Seeds 1 to 25,000 pass. The last invariant counts the operator's remedies as success, which include emptying a disk of a discarded history and giving up a
replica that was being removed. On real processes, a lone survivor that 0.4.0 had recovered served 9 of 9 rulings after the upgrade, and after a later restart.

## Not done: one mechanism with restore

The alternative was to export a survivor's committed state, and restore it into a new group with a new ID. Former members could then never meet the new history, so
`HistoryReset`, its epochs of terms and the skipped entries would be needed only to read old directories. It removes none of the wrong answers above: which entries count
as committed, and whether a lone survivor's disk is current, are the same questions there. It needs:

1. A generation in each assignment and group ID, with a directory for each.
2. A group that starts from a local checkpoint, which the new members copy as a snapshot. The lone survivor must serve before they exist.
3. The same for the control group, which cannot use the map to announce its own generation.
4. `MarkHistoryLoss` as the first record, so that clients see what they see today.

Steps 1 and 2 are also what a continuous backup needs to restore one shard into a running cluster.

## Limits

- Two recoveries from copies of one log drew the same epoch once in 65,536 times. One seed did, and the simulated operator now skips such a plan.
  The probability has [since fallen](../bugs/last-recovery-issues.md#two-recoveries-with-one-epoch).
- Two copies of a lone survivor that run at once, or lost nodes that run and reach only each other, publish separate results. No message connects them.

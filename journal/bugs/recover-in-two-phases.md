# `recover` decided on each node alone

**Found by** model testers of membership and of keys.

**Symptoms.** A `recover` that exited with 1 left its override in force, so that rulings became 404 once a paused member
resumed. With a removed replica among the survivors, it made that replica and the current one the only member of two
separate groups.

**Cause.** Each replica applied the override before checking it, and took the members from its own log.

**Fix.** The command first collects the reports of all peers, which changes nothing. `RecoveryPlan` decides each group from
its best log. Only if every peer replied and every plan is feasible are the plans sent. A recovery that gives up a quorum
of disks is a `HistoryReset`: replicas store it, pass it on in their reports, and skip an epoch of terms, so that two histories
share no log position. A replica with entries that a reset discarded never joins, and no node deletes a
replica that does not know the resets of the group's current hosts.

**Cost.** The command and its peers must all have release 0.4.0. A peer that fails between the phases leaves some groups
recovered; the command says so, and may be repeated.

**Limit.** A removed replica that is the only running survivor cannot know that it was removed.

**Tests.** `ReplicaRecoveryTest`: `refusedOverrideChangesNothing`, `overrideDoesNotReviveARemovedReplica`,
`replicaThatAnOverrideMissedIsNeitherDeletedNorOverwritten`.

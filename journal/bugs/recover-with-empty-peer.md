# `recover` refused a peer without replicas, and omitted lost shards

**Found by** a model tester of membership.

**Symptoms.** With a drained node or an early replacement in `--peers`, the command failed and advised an upgrade. It did not mention a
shard whose replicas were all lost.

**Cause.** The replication layer knew only its running replicas. It could not tell an empty node from one that was still starting.

**Fix.** A node's report includes whether it stores a replica, and its cached map. Only a node with stored replicas that has started
none refuses. The command names each group that has lost its majority and has no report. It also waits for a member that the newest
map lists, although the best log does not.

**Cost.** None.

**Tests.** `ReplicaRecoveryTest`: `overrideAcceptsAPeerWithoutReplicasAndReportsAGroupThatIsLost`, `overrideWaitsForAMemberThatOnlyTheMapKnows`.

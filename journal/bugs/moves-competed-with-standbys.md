# The balancer moved players while standbys were being replaced

- **Found by** model testers at full size.
- **Showed as** 1,650 moves in the 10 s after a zone of 10,000 players was killed, and 18,000 during the 30,000 standby dials that followed a restart of all nodes.
- **Cause.** A move costs a handshake as a standby does, but only a delay of 500 ms postponed it.
- **Fix.** From a missed heartbeat of a node with players until 15 s after it is marked as down, the balancer fills only nearly empty nodes.
  A gateway sends no such move while its players wait for permits that succeed.
- **Tests.** `LoadBalancingTest.movesNobodyWhileTheLostNodesPlayersReplaceTheirStandbys`, `StandbyPermitTest.movesWaitOnlyWhileStandbysAreBeingRestored`.
- **Cost.** After a node's loss, its players stay where they have landed for 20 s longer.

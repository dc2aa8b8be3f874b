# A failover forgets that the last clients departed

- **Found by** a model tester of the [fix for departures](departures-stop-the-wait.md).
- **Symptom.** All clients of a shard ended their sessions, one without an answer, and the primary then failed. A question of 4 s took 48 to
  65 s. If that player had been lost instead, it had no winner.
- **Cause.** Departures were not replicated, so the new primary heard no client and presumed an outage.
- **Fix.** The primary logs `MarkDeparture` when its last client has departed while a player is present, and withdraws it at the next join.
  Its successor awaits a lost player as for [an outage after a departure](departures-stop-the-wait.md#an-outage-after-the-last-departure),
  and an ended session until one allowance after the cutoff.
- **A mistake.** At first the record waited until no gateway reported hearing clients. The unit tests passed, but on real processes nothing
  changed: a gateway without connections closes its stream, and its last status counts for another 0.6 s.
- **Tests.** The failover tests in `DepartureTest`. On real processes, the waits of 65 and 48 s fell to 17 and 16 s, and the lost player's question
  had its winner after 51 s.
- **Cost.** Two small records when a shard empties, at protocol version 4.
- **Limit.** Snapshots omit the fact. A replica that starts from a later snapshot, or a failure before the commit, still gives the long wait.
- **A second mistake,** found by a model tester of the fix. The shorter wait dropped a reloading page's extension for a frozen node, and a slower
  player won (`ReloadTest.reloadIsAwaitedIfThePrimaryFreezesAfterTheLastDeparture`).
- **Still open.** Each failover restarts two allowances, so failovers late in the wait reach the time limit (`KnownTimingIssuesTest`).

# A failover forgot a mass loss

- **Found by** a model tester on real processes.
- **Symptom.** A proxy reset 37 players and held their joins for 25 s. The primary was killed 3 s later, and its successor verified a slower winner after 11.8 s.
- **Cause.** Only the primary's memory held the members of a mass loss, and those of a small alarm. To its successor, one missing player was a usual departure.
- **Fix.** The log marks each such seat (`MarkFaultLoss`, protocol 6), and a new primary makes it a member again.
- **The same mistake elsewhere.** No primary learns whom a mass loss hits during an election, and protocol 5 has no report of one. In both cases, a player who does not return now makes the ruling `unconfirmed`.
  That includes one who is logged as departed: a second tester showed that the first resets of a mass loss look like a crash until the node reports it.
- **Tests.** `PresumedFaultTest`: `massLossOutlastsAFailover`, `massLossDuringAnElectionLeavesTheWinnerUnverified` and `nodeReportsAMassLossOfWhichTheShardHasOnePlayer`.
- **Cost.** Two small records for each player of a mass loss. Two players who leave together just before a failover hold a question for 44 s. During an upgrade from 0.5.0, a crashed client unverifies its room's winner.
- **Still open.** In those two cases the player is awaited only for the usual timeout. The winner is still verified if the node that saw the loss has failed too, or has no other connection to that shard, or if a node runs 0.4.0.

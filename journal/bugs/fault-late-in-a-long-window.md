# A fault late in a long window took the winner

- **Found by** a model tester of histories, on real processes.
- **Symptom.** A node was killed 66 s into a window of 75 s, and one player neither answered nor passed. The question ended at the time limit.
- **Cause.** A failover or a gateway's fault restarts the wait with the whole cutoff, because the prompt may never have arrived. The wall-time
  limit does not restart.
- **Tried and undone.** From 20 s before the limit, a restarted wait covered only the leading reaction time instead of the cutoff. That fixed the case,
  but a model tester showed that it cut off a connected player, so that a slower one won, verified, once the leader was disqualified.
- **Considered.** Restarting the limit lets repeated failovers hold a room for ever. Not repeating the cutoff at all names a slower winner if the
  fault did withhold the prompt.
- **Open.** `LongWindowTest.undecidedPlayerLeavesAWinner` is expected to fail.

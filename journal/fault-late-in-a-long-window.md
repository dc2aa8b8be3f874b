# A fault late in a long window took the winner

- **Found by** a model tester of histories, on real processes.
- **Symptom.** A node was killed 66 s into a window of 75 s, and one player neither answered nor passed. The question ended at the time limit.
- **Cause.** A failover or a gateway's fault restarts the wait with the whole cutoff, because the prompt may never have arrived. The wall-time
  limit does not restart.
- **Tried and undone.** From 20 s before the limit, a restarted wait covered only the leading reaction time instead of the cutoff. That fixed the case,
  but a model tester showed that it cut off a connected player, so that a slower one won, verified, once the leader was disqualified.
- **Considered.** Restarting the limit lets repeated failovers hold a room for ever. Not repeating the cutoff at all names a slower winner if the
  fault did withhold the prompt.
- **Fix.** After a failover, or a rejoin after a gateway's fault, the limit covers two answer windows, `max_link_delay_ms` and 20 s. It still counts
  from the opening, so further faults add nothing. No wait is shortened, and windows of up to 40 s are unaffected.
- **Test.** `LongWindowTest`.
- **Cost.** After such a fault, a window of 75 s can stay open for 173 s instead of 138 s, and one of 120 s for 263 s instead of 183 s.
- **Limit.** Another fault during the repeated window can still take the winner (`repeatedFailoversExtendTheLimitOnce`).

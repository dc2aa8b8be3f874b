# A fault late in a long window took the winner

- **Found by** a model tester of histories, on real processes.
- **Symptom.** A node was killed 66 s into a window of 75 s, and one player neither answered nor passed. The question ended at the time limit.
- **Cause.** A failover or a gateway's fault restarts the wait with the whole cutoff, because the prompt may never have arrived. The wall-time
  limit does not restart.
- **Fix.** From 20 s before the limit, a restarted wait covers only the leading reaction time instead of the cutoff.
- **Considered.** Restarting the limit lets repeated failovers hold a room for ever. Not repeating the cutoff at all names a slower winner if the
  fault did withhold the prompt.
- **Test.** `LongWindowTest`.
- **Cost.** A player who is first prompted after such a fault can miss the ranking with an answer that could not have won.
- **Limit.** If the leading reaction is so slow that its repetition reaches the limit, the question still has no winner.

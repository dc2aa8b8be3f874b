# Single closes after a reset excused the delays of other connections

- **Found by:** The simulation: seeds 70007485 and 70069280 on fadc2b2.
- **Symptom:** About 7 s after one reset of every connection, an undisturbed answer had `failover` in its evidence, which lifts the delay limit.
- **Cause:** For 4.6 s after such a reset, any disconnect counts as a [repeated reset](repeated-proxy-resets.md). That stops the reconnect
  clock, and the clock of the evidence inherited the stop and its backoff.
- **Fix:** The evidence ignores repeated resets, which delay no connection that they do not end. No wait changes.
- **Test:** `BlockedJoinTest.repeatedResetsExcuseNoDelayOfAConnectionThatTheyDidNotEnd`. The seeds were not replayed.
- **Cost:** None.

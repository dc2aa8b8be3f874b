# A restarted primary allowed for drift twice

- **Found by:** The simulation: stress seed 34078964 accepted a time 4 ms beyond the tolerance.
- **Symptom:** After a restart, a question of 20 s accepted a time that exceeded the round trip by 80 ms. The promise is 40 ms.
- **Cause:** A replica added 0.2% to an age that another had reported, and the verdict added the usual 0.1%. An earlier attempt
  concluded that the first margin protects honest players. It does not: the age is a sum of intervals on several clocks, a player's
  clock is within 0.1% of each, and so of their sum.
- **Fix:** The upper bound has no margin of its own. If drift makes it cross the lower bound, that one applies.
- **Test:** `InheritedAgeTest.reportedAgeHasTheOrdinaryTolerance`, which was an expected failure. The seed was not replayed,
  because its exact commit is unknown.
- **Cost:** None; the slack after a restart equals that without one.
- **Remains:** A logged clock reading keeps its margin, 8 ms for a reading of 4 s, because there an interval is subtracted.
  Packet delays between replicas also widen the bound.

# The test of slow votes could livelock

- **Found by:** CI
- **Symptom:** No leader within 30 s, through 22 terms.
- **Cause:** The test answers vote requests in the voters' place. It granted votes of nodes that were already candidates in a
  later term, which no real voter does, so two candidates deposed each other in turn.
- **Fix:** Only one node gets pre-votes. Its votes are as slow as before. Competing candidates on slow disks are tested with real
  processes.
- **Test:** `QuorumSafetyTest.electionOutlastsSlowVotes`.

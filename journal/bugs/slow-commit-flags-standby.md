# A slow commit flagged a player with two connections

- **Found by:** A model tester of timing.
- **Symptom:** With an opening that took 200 ms to commit, an honest winner with a standby connection was flagged and not
  verified.
- **Cause:** The round trip of a player with several connections counted from the proposal of the opening.
- **Fix:** The primary that opened the question counts from the start of its fan-out.
- **Test:** `PromptDelayTest.slowCommitOfTheOpeningIsNoDelayOfAPlayerWithTwoConnections`.
- **Cost:** None. After a failover the round trip still counts from the proposal; see [the failed attempt](../decisions/inherited-question-age.md).

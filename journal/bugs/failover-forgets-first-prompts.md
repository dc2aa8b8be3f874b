# A failover forgot when the prompts were sent

- **Found by:** A model developer, who left two expected failures.
- **Symptom:** After a commit of 200 ms and a failover, an honest answer on a new connection had 200 ms of unexplained delay. A player
  who was first prompted 3 s after the opening could report 2.5 s after a round trip of 0.3 s.
- **Cause:** Only the primary's memory held those times. Its successor counted from the proposal.
- **Fix:** From protocol version 4, `MarkFirstPrompt` logs the delay from the proposal to the fan-out, and to the join of a player who
  missed it. [The gateways' reports](../decisions/inherited-question-age.md) had failed because a deposed primary can prompt after its successor.
  That primary's record never commits, so the log's order excludes the case.
- **Not refused:** The fan-out's delay only shortens the round trip of an answer that still fits. A reloaded page's timer starts when
  the new primary heard of the commit, which can precede a paused primary's fan-out.
- **Test:** `InheritedAgeTest.roundTripAfterAFailoverOmitsASlowCommit`, `LateFirstPromptTest.firstPromptBoundsItsSessionAfterAFailover`.
- **Cost:** One record for each opening that takes 25 ms or more, and for each player who returns to a question without its prompt.
- **Later:** The record waited 100 ms for others to share its entry. It now leaves with the prompts, or within 30 ms on a busy shard, at the
  cost of up to one entry for each slow opening (`InheritedAgeTest.failoverJustAfterASlowOpeningAddsNoUnexplainedDelay`).
- **Remains:** A primary can fail before a follower has the record. A surviving gateway [now reports the fan-out](../decisions/prompt-delays-and-disturbances.md). No order avoids that: a record
  that commits before the prompts cannot state how long its own commit took. A replica that got the record in a snapshot lacks it too.

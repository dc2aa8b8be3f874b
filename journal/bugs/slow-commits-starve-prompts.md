# One room's answers held another room's prompts

- **Found by:** a model tester, with 300 ms for each fsync, and again with nodes 170 ms apart.
- **Symptom:** While the answers to one long question arrived at 20 a second, another room of the shard got no prompt for 65 s, and ended without a winner.
- **Cause:** A gateway held a shard's prompts while its oldest submission without a reply was over 250 ms old. With a reply time above that, one always is. The rule measured latency, not backlog.
- **Fix:** `ReplyBacklog` ends a hold once the submissions that preceded it have their replies. Ages then count from that moment, so prompts get at least 250 ms between two holds.
  A hold lasts for one reply time at most, and a real backlog still has to drain before more prompts leave.
- **Rejected, by reasoning:** Subtracting the recent minimum reply time fails, because a reply that needs no commit keeps that minimum low. A fixed cap of 1 s ends the backpressure just when the backlog is longest.
- **Test:** `ReplyBacklogTest`.
- **Cost:** Under a lasting backlog, prompts get 250 ms in each reply time, where they got none.
- **Rerun:** The tester's case passes, with a prompt delay of 1.8 s.

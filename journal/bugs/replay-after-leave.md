# A gateway's replay undid a leave

- **Found by** a model reviewer, by reading, and then reproduced in a scenario test.
- **Symptom.** A player's node paused. She joined through another and left. When the node resumed, she had a seat again.
- **Cause.** A replayed join could create a seat unless the host had removed the player.
- **Fix.** A replayed join never creates a seat. It gets 4002 `stale_join`, so a client that still runs joins again and resends its answer.
- **The same place** sent that reason to gateways of release 0.2.0, which cannot decode it. They now get `primary_unreachable`.
- **Cost.** One reconnect for a player whose seat expired while their node was cut off.
- **Test.** `RemovalReplayTest.replayedConnectionDoesNotUndoALeave`.

# A leave during a reconnect kept the seat

- **Found by:** a model reviewer of the clients, and then reproduced with a killed node.
- **Symptom:** After `leave()` in the state `reconnecting`, the room still counted the player.
- **Cause:** Both clients stated the leave only on the connections that existed, which were none, or dead.
- **Fix:** The session ends at once for the app. Its connection pool continues until a welcome, and leaves there. That ends 15 s after the last frame, long before the seat expires: a later join could replace a newer session. In the SDK, a later session ends it too.
- **Cost:** A client can dial for 15 s after its leave. `close()` or `disconnect()` ends that. The simulation and the load generator call the latter, which keeps their workloads as they were. Without it, the simulation's recorder took the last welcome for the player's return, and reported a missing ruling.
- **Still open:** A leave counts only on the last connection that the primary knows, so a dead one that has not timed out keeps the seat. That costs a wait, never a result. A fix needs a new message that ends the whole session, and was not built. `KnownModerationIssuesTest.leaveBesideADeadConnectionGivesUpTheSeat` is expected to fail.
- **Test:** `scenarios/reconnect/leave-*.txt` in both clients, and the timeout tests of `connections.test.js` and `PlayerSessionTest`.

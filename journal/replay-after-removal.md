# A gateway's replay undid a removal

- **Found by** a history checker.
- **Symptom.** After a pause of their gateway, a removed player had a seat again and won.
- **Cause.** The close was one unacknowledged message, and a replayed join could create a seat.
- **Fix.** A replayed join is closed as `removed` if the roster no longer says that its player has joined, or if the removal is pending.
- **Spectators and lifted bans** leave no trace in the roster. The primary remembers each removal and the joins that it admitted afterward, 4,096 entries in all, and closes any other replayed connection. Comparing times was rejected, because a paused gateway bounds a connection's age too loosely.
- **A new primary** lacks that memory. So the log also numbers each room's removals and bans, and the store keeps each member's last number. A welcome carries the room's count, and a replayed join repeats it.
- **Cost.** A record, a stored key and two message variants of protocol version 4; one more store read for each welcome and each replayed join.
- **Still open.** A spectator who is erased keeps such a connection. An erasure must leave no trace of the ID, so it stores no number and deletes an earlier one. Only a stored list of all spectators could show that one is missing, at the price of a commit and a stored ID for each. That was not built.
- **Test.** `RemovalReplayTest`. The failover variant of `KnownModerationIssuesTest.erasureClosesASpectator` is expected to fail.

# A gateway's replay undid a removal

- **Found by** a history checker.
- **Symptom.** After a pause of their gateway, a removed player had a seat again and won.
- **Cause.** The close was one unacknowledged message, and a replayed join could create a seat.
- **Fix.** A replayed join is closed as `removed` if the roster no longer says that its player has joined, or if the removal is pending.
- **Spectators and lifted bans** leave no trace in the roster. The primary remembers each removal and the joins that it admitted afterward, 4,096 entries in all, and closes any other replayed connection. Comparing times was rejected, because a paused gateway bounds a connection's age too loosely.
- **Still open.** A new primary lacks that memory. Storing it needs a tombstone with the ID of each removed player, and a revision in each welcome and join.
- **Test.** `RemovalReplayTest`, and `KnownModerationIssuesTest`, whose failover variants are expected to fail.

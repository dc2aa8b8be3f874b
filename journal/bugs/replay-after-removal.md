# A gateway's replay undid a removal

- **Found by** a history checker.
- **Symptom.** After a pause of their gateway, a removed player had a seat again and won.
- **Cause.** The close was one unacknowledged message, and a replayed join could create a seat.
- **Fix.** A replayed join is closed as `removed` if the roster no longer says that its player has joined, or if the removal is pending.
- **Spectators and lifted bans** leave no trace in the roster. The primary remembers each removal and the joins that it admitted afterward, 4,096 entries in all, and closes any other replayed connection. Comparing times was rejected, because a paused gateway bounds a connection's age too loosely.
- **A new primary** lacks that memory. So the log also numbers each room's removals and bans, and the store keeps each member's last number. A welcome carries the room's count, and a replayed join repeats it.
- **Cost.** A record, a stored key and two message variants of protocol version 4; one more store read for each welcome and each replayed join.
- **An erased spectator** kept the connection across a failover, because an erasure must leave no trace of the ID in a file, and so stored no number. An erasure is now numbered like a removal, and its next record deletes the stored number. Each replica keeps the last 4,096 deleted numbers in memory, under a hash. It needs no new record. The erasure now counts as a change for the retention of an open room.
- **Still open.** A new primary lacks that memory if it has the erasure only from a snapshot. For it to close one of two spectators, its files would have to depend on the erased ID, or to list the other. The first breaks the erasure. The second stores the ID of every viewer, who then needs an erasure too, and costs a commit for each. The token stays valid in any case, so the spectator can join again.
- **Test.** `RemovalReplayTest`. `KnownModerationIssuesTest.snapshotShowsTheErasureOfASpectator` is expected to fail.

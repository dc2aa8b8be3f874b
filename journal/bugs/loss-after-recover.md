# After `recover`, a lost ruling read as 404 and could be ruled again

**Found by** a model tester of membership.

**Symptom.** A shard that `recover` continued from an old log denied later rulings with 404, ruled an open question a second time,
accepted the same question numbers again, and reused feed positions.

**Cause.** Only the replication layer knew of the reset. The state machine took its log for complete.

**Fix.** A reset advances the term by an epoch of 10^9, so every replica can tell it from the leader's term alone. A stored flag was
rejected, because a leader that the command missed would lack it. The first leader of an epoch logs `MarkHistoryLoss` before it becomes
the primary, and no replica answers a query until then. The record discards open questions and seats, and leaves a feed gap. A room
header stores the epoch of its creation, so the record scans no rooms. Older open rooms are read-only, and whatever the shard lacks
gets 503 `data_may_be_lost`.

A retried creation could have made a lost room again, from a key that another shard holds. Refusing it would also refuse every
retry after a mere failover, so the room gets a successor, which its own shard stores. Losing exactly half of the members is no longer a
reset, because the other half holds every committed entry.

A node that returned with discarded entries used to exit at each start, which looked like a crash. It now keeps running without
heartbeats, is not ready, and logs the cause every 10 s.

**Cost.** Games in a recovered shard end, even if its log happened to be complete. A mistyped room ID in it gets 503 for ever. A retried
creation takes one more read. Below protocol version 4, the shard waits for the end of the upgrade.

**Tests.** `HistoryLossTest`, `RoomCreationTest`, `RecoverCommandIT`.

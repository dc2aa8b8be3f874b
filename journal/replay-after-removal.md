# A gateway's replay undid a removal

- **Found by** a history checker.
- **Symptom.** After a pause of their gateway, a removed player had a seat again and won.
- **Cause.** The close was one unacknowledged message, and a replayed join could create a seat.
- **Fix.** A replayed join is closed as `removed` if the roster no longer says that its player has joined, or if the removal is pending. Spectators have no roster entry, and are not covered.
- **Test.** `RemovalReplayTest`.

# A removed player's client joined again by itself

- **Found by** model testers of storage and of the pages.
- **Cause.** A removal reached a client only as a close code. Clients ignored that code on a standby, and a client whose link was cut never got it. Each then reconnected with its valid token, and took a new seat.
- **Fix.** The SDK and the Java clients end the session when a standby is closed as `removed` or `banned`. The primary remembers the removed session, and refuses its joins. A new session may still use the token.
- **Test.** `standby-removed.txt`, `standby-banned.txt` and `RemovalReplayTest.sessionThatMissedItsRemovalCannotReconnect`.
- **Cost.** A client of your own needs a new `session_id` to join again after a removal.
- **Still open.** The primary keeps its last 4,096 removals in memory only, so a client that stays cut off across a failover can still rejoin. A ban prevents that.

# A removed player's client joined again by itself

- **Found by** model testers of storage and of the pages.
- **Cause.** A removal reached a client only as a close code. Clients ignored that code on a standby, and a client whose link was cut never got it. Each then reconnected with its valid token, and took a new seat.
- **Fix.** The SDK and the Java clients end the session when a standby is closed as `removed` or `banned`. The primary remembers the removed session, and refuses its joins. A new session may still use the token.
- **Test.** `standby-removed.txt`, `standby-banned.txt` and `RemovalReplayTest.sessionThatMissedItsRemovalCannotReconnect`.
- **Cost.** A client of your own needs a new `session_id` to join again after a removal.

## The second fix

- **Found by** a model tester: the client still returned after 5 minutes offline, a second removal or a failover, and an erased ID was then stored again.
- **Cause.** Only the primary's memory held the removed session, and only that of the current seat.
- **Fix.** From protocol version 6, the release of a seat stores its sessions. A removal, ban or erasure moves the player's last 16 to a set of revoked ones, whose keys are salted hashes without the ID.
- **Rejected.** A client could return the room's count of removals from its welcome. That needs no store, but helps no released client.
- **Test.** `RemovalReplayTest.offlineSessionStaysRemovedAfterAFailover`, `removalEndsEveryEarlierSession` and `sessionWithAnExpiredSeatRejoinsUnlessItsRemovalIsProposed`.
- **Cost.** One read and one small write for each released seat, and one read for each new session. A seat that was released before the upgrade has no stored session; a ban covers it.

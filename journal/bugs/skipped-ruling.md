# A reconnect skipped a ruling

**Found by** the simulation, and then a model tester with real processes. A winner who was offline for two rulings got only the
second.

**Cause.** A join does not state which rulings the session has, so the primary replayed only the latest.

**Fix.** For a session that already holds the seat, it replays from the last question to which the player responded, at most 9
rulings. That needs no change of clients. It costs one more read of the archive for a reconnect, and repeats rulings to a player
who has not responded.

**Test.** `RejoinTest.reconnectGetsEveryRulingSinceTheLastResponse`.

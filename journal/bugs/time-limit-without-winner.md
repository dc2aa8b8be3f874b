# A ruling that gave up named a slower winner

**Found by** the simulation's exemption count, and shown by a model tester of timing: after a 70 s stall of all proxies, the 400 ms
player won, while the 250 ms answer was still held.

**Cause.** At the wall-time limit the primary ranked the answers that it had, and only left the winner unverified.

**Fix.** Such a ruling ranks nobody. Accepted answers are `unranked`, as in a voided question, so every existing verifier still
finds that the winner is the first ranked entry. It is a new log record of protocol version 4; logged rulings replay unchanged.
The checkers now reject a `time_limit` ruling with a ranking.

**Considered.** Waiting without a limit would let repeated failovers or a few clients hold a room for ever.

**Test.** `WallTimeLimitTest.limitNamesNoWinnerOnceEveryReplicaCanApplyThat`.

**Cost.** The question has no winner even if the missing player had gone for good.

# A leave during a failover kept the seat

**Found by** a model tester of timing: the next question waited 8 to 13 s for a player who had left while the primary was frozen.

**Cause.** The gateway sent the leave once and forgot the session, so the next primary took the player for lost.

**Fix.** The gateway keeps a leaving session, and replays its join and leave on each new stream, until a primary confirms the commit.

**Test.** `CloseCauseTest.leaveSurvivesAFailover`.

**Cost.** An entry that holds only departures is committed after 100 ms instead of 500.

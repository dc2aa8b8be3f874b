# The Java clients passed before a timely press

**Found by** a model tester of the player clients. A press 5 ms before the cutoff that reached the session 15 ms later lost 9 of 9
wins.

**Cause.** The session passed 1 microsecond after the cutoff.

**Fix.** It waits 25 ms, like the SDK, and passes for a press that it times past the cutoff. A room with a silent Java player
closes 25 ms later.

**Test.** `PlayerSessionTest.submitsATimelyPressThatIsDispatchedAfterTheCutoff`.

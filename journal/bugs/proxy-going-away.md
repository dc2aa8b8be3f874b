# A proxy's reload counted as every page closing

**Found by** a model tester of timing: after `caddy reload`, the faster player on a 900 ms link lost 16 of 16 questions.

**Cause.** Close code 1001 always meant that the session had ended, so the room waited only for the ordinary deadline.

**Fix.** A 1001 is awaited for at least one join (4.6 s), however few connections get it, and counts toward a mass disconnect.
Code 4005, which no proxy sends, keeps the short wait. Before protocol version 4, a 1001 gets a whole reconnect allowance.

**Test.** `CloseCauseTest.goingAway*`.

**Cost.** A page that closes as a 600 ms question opens holds it for 4.6 s instead of 1.6 s.

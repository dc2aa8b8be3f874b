# A reconnecting player held a question until its time limit

- **Found by:** `WaitScenario.RECONNECT_LOOP` in the simulation, after another change had shifted its random draws. Of 500 seeds, 49 waited too long, and 17 had no winner. No release had this bug.
- **Cause:** Since [the mass-loss fix](mass-loss-missed-its-players.md), a stream outlasts its last session. But an event loop without sessions ticked once a second, so its heartbeats were up to 2 s apart.
  The primary took that for a stall, which restarts the budget of a player who then joins on that loop.
- **Fix:** A loop keeps its normal ticks while a stream is open.
- **Test:** That scenario's seed 19, which `SimulationTest.waitFollowsTheTable` runs.
- **Cost:** An emptied loop ticks normally for 6.5 s more.

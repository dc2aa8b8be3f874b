# A refused token released the seat of a session that had a new one

- **Found by:** A model tester of recent fixes.
- **Symptom:** `setToken` was called while a join with the old token was on its way. A question opened before the next join, so
  the fastest player was not eligible.
- **Cause:** The primary released the seat when it refused the seated session's expired token. That assumed that the refusal
  ends the session, which the SDK no longer does.
- **Fix:** The seat stays, as after any other lost connection. If the token expired at most 10 s ago, the wait for the reconnect
  starts again. An older token restarts nothing, so its holder cannot delay later questions.
- **Test:** `RejoinTest.sessionKeepsItsSeatWhileItReplacesAnExpiredToken`.
- **Cost:** A player who never renews is awaited like any lost player, and keeps the seat for 5 minutes.

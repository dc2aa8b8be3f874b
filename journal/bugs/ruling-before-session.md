# A replayed ruling followed its own judgement

- **Found by:** a model tester of the clients
- **Symptom:** After a reload and a reconnect, /play showed "You won!" for a voided question.
- **Cause:** A session's later connections replay rulings since the player's last response, also those from before the session.
  The SDK emitted them, and dropped their outcomes as duplicates.
- **Fix:** The SDK ignores rulings older than the session's first.
- **Test:** `sessions.test.js`, "emits no ruling from before the session".

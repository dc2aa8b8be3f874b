# One absent player stopped the example for good

- **Found by:** a model tester of connectors
- **Symptom:** The backend exited at every start with `player_not_found`, and paid nobody.
- **Cause:** A planned disqualification named a player without a seat, and any room's error ended the process.
- **Fix:** That error is ignored, as are a moderator's deletion and extra question. Other rooms are paid before a failure is
  reported.
- **Test:** `ledger.test.js`, "had no seat".

# Closing the room erased the last question's unread result

- **Found by:** a model tester of the clients
- **Symptom:** The winner of the final saw only "Quiz over".
- **Cause:** Only the next question moved an unread result to the list.
- **Fix:** The close does too.
- **Test:** `player-results.spec.js`, "after the room closes".

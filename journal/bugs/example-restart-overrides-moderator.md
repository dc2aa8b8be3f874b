# The example overrode a moderator

- **Found by:** a model tester of the example, by reading.
- **Symptom:** A restart repeated a ban that a moderator had lifted. In a knock-out, the plan's judgements hit a question that a moderator had opened.
- **Cause:** A restart repeated every call, and a knock-out ignored every `body_differs`.
- **Fix:** The ledger records each ban. Only a question with the plan's prompt may differ; otherwise the room fails, as it does without a knock-out.
- **Limit:** A crash between a ban and its record still repeats it.
- **Test:** `web/test/example/restarts.test.js`.

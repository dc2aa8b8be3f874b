# A qualifier at its time limit eliminated every player

- **Found by:** a model tester of the clients
- **Symptom:** After proxies stalled for 70 s in the example's qualifier, its final opened with an empty `allowed_players`.
- **Cause:** A `time_limit` ruling ranks nobody, and the example and the manual's recipe read that as no correct answer.
- **Fix:** The example treats it like a void question. The recipe stops, so that the host can ask again.
- **Test:** `web/test/example/knock-out.test.js`.

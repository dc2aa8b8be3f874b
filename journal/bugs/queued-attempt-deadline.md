# A browser lost 3 s after one failed handshake

- **Found by:** a model tester of the clients
- **Symptom:** Behind one URL on a 900 ms link, a 502 made the fastest player lose 4 of 5 questions that release 0.3.0 wins.
- **Cause:** Parallel attempts share the first one's deadline. A browser starts the second only when the first has failed, so the
  SDK closed a working handshake.
- **Fix:** A failed handshake restarts the timeout of the attempts that may be queued behind it.
- **Test:** `connections.test.js`, "queued behind a failed one".

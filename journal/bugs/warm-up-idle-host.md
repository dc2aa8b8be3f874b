# The warm-up ended early on a busy machine

- **Found by:** CI
- **Symptom:** `NodeWarmUpTest` played 0 rounds, after a broken pipe on its first opening.
- **Cause:** By reading: two host connections sent nothing until the players were seated, and the port closes a connection without
  a request after 10 s.
- **Fix:** Each sends a request at once.
- **Test:** `NodeWarmUpTest`; the failure needs a stalled machine, and was seen once.

# A Java call that started during `close()` never completed

- **Found by:** a model tester of connectors
- **Symptom:** Workers that retried a failed call at shutdown blocked for ever.
- **Cause:** `close()` failed only the calls registered so far, and the event loop then cancelled the timers of later ones.
- **Fix:** A closed flag, checked after each registration.
- **Test:** `HostClientTest.failsACallThatStartsDuringOrAfterClose`.

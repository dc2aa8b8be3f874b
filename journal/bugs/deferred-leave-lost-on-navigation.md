# A navigation lost a deferred leave

- **Found by:** a model tester of the [deferred leave](leave-while-reconnecting.md), in Chromium. No release had it.
- **Symptom:** A page on a stalled link called `leave()` and navigated. The seat stayed after the link resumed.
- **Cause:** The SDK withheld the leave from an overdue connection, and `pagehide` then closed that connection with 4005.
- **Fix:** The deferred leave is reverted. The leave goes at once to every connection.
- **Test:** `scenarios/reconnect/leave-while-reconnecting.txt` in both clients.

# The example closed a room before a late answer could arrive

- **Found by:** a model tester of connectors
- **Symptom:** A slower player was paid without review, although a faster answer was half a second away.
- **Cause:** Closing a room ends its connections, and the example closed within milliseconds of the last ruling.
- **Fix:** Unless every player responded to every question, the last review waits for `max_link_delay_ms` and one reconnect
  allowance. The manual says the same.
- **Test:** `ledger.test.js`, "waits for late answers".
- **Cost:** Such a room is paid 11.2 s later.

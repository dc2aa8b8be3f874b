# The `Map` overloads of `FeedConsumer` paid twice

- **Found by:** a model tester of connectors
- **Symptom:** A handler whose transaction committed and then threw got the same page again.
- **Cause:** The overloads kept their cursors in memory, and advanced one only after the handler returned. Only the handler's
  database knows whether a transaction committed.
- **Fix:** The overloads are deleted. Rereading the `Map` would not help a backend whose `Map` is a copy of its database.
- **Test:** `HostClientTest.startsNoFeedWithoutACursorLoader`; `repeatsAnEventPageAfterAnError` replaces the external case that
  used an overload.
- **Cost:** Programs that use them no longer compile.

# A test's close raced with the JDK's automatic pong

- **Found by:** CI, in `ExplicitLeaveIT`.
- **Symptom:** `IOException: Output closed` from the JDK's `MessageEncoder.encodePong`.
- **Cause:** The test thread queued a close while the JDK's WebSocket was answering a control ping. The pong followed the close, which fails the connection. The test uses neither player client.
- **Fix:** The test closes from the listener callback of the welcome, which the JDK serializes with its handling of pings. Its assertions and waits are unchanged.

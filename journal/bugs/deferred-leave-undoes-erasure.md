# A deferred leave undid an erasure

- **Found by:** a model tester of the [deferred leave](leave-while-reconnecting.md), in Chromium. No release had it.
- **Symptom:** A page called `leave()` while its link was down, and the host erased or removed the player. When the link returned, the room listed the ID again. A newer session on another device was replaced, and lost its seat.
- **Cause:** The ended session joined in order to leave. After a removal, the primary cannot tell that join from a new one.
- **Fix:** The deferred leave is reverted in both clients. An ended session never dials.
- **Cost:** A leave without a connection keeps the seat until it expires.
- **Test:** `scenarios/reconnect/leave-while-reconnecting.txt` in both clients.

# `progress` was reported once for each main connection

- **Found by** a model tester, by reading.
- **Cause.** Unlike the other frames, it has no number by which the clients could drop a copy.
- **Fix.** They drop a frame that equals the last one and came on another connection.
- **Test.** `standby.test.js` and `PlayerSessionTest`.

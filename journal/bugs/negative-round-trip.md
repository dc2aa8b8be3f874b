# A negative round trip closed a connection

- **Found by** a model tester of timing, once. It was reproduced only in a unit test.
- **Symptom.** A control pong threw in `Math.clamp`, which closed the connection.
- **Cause.** A frame that had arrived before the probe that it seemed to answer made the shortest round trip negative.
- **Fix.** That minimum is at least 0. No cost.
- **Test.** `ControlPingsTest`.

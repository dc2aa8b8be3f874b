# A touch that stopped a scroll submitted a choice

**Found by** a model tester of the player clients. Choice 9 bound in place of choice 26.

**Cause.** Any touch that ended within 15 px counted.

**Fix.** A touch within 100 ms of a scroll event counts only if the browser generates a click for it. It is still timed from its
start.

**Test.** "a touch during a scroll answers only if..." in `touch.spec.js`.

# A touch that stopped a scroll submitted a choice

**Found by** a model tester of the player clients. Choice 9 bound in place of choice 26.

**Cause.** Any touch that ended within 15 px counted.

**Fix.** A touch within 100 ms of a scroll event counts only if the browser generates a click for it. It is still timed from its
start.

**Test.** "a touch during a scroll answers only if..." in `touch.spec.js`.

The test "a swipe and secondary clicks do not answer, and a tap does" failed in 3 of 30 runs under load. Its swipe sometimes became a fling, so
its tap stopped a scroll and got no click. It now waits for `scrollend`, and keeps its assertions.

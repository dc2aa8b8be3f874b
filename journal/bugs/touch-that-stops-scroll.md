# A touch that stopped a scroll submitted a choice

**Found by** a model tester of the player clients. Choice 9 bound in place of choice 26.

**Cause.** Any touch that ended within 15 px counted.

**Fix.** A touch within 100 ms of a scroll event counts only if the browser generates a click for it. It is still timed from its
start.

**Test.** "a touch during a scroll answers only if..." in `touch.spec.js`.

The test "a swipe and secondary clicks do not answer, and a tap does" failed in 3 of 30 runs under load. Its swipe sometimes became a fling, so
its tap stopped a scroll and got no click. It now waits for `scrollend`, and keeps its assertions.

## A test that raced with its own fling

An end-to-end test of this failed once on a slow machine, with choice 9 again. On one or two busy cores it passed none of 21 runs: 16 found no fling, and 5 submitted a choice.
We traced the page's events in two of those 5. The touch began 142 and 362 ms after `scrollend`, so it was an ordinary tap, and submitting it is right.
The test's touch events carried no timestamps, so a slow machine made a slow flick, whose fling covered 75 px.

"a touch that stops a fling" in `touch.spec.js` replaces it. Explicit timestamps give a fast fling on any machine, and the touch follows once the page has moved past the drag.
It passed 8 of 8 runs on one busy core, and fails without the fix.

# Rendering time counted as reaction time

**Found by** a model tester of the player clients. A `prompt` listener that rendered for 150 ms added 150 ms to each reaction.

**Cause.** Timing started at the later of the frame's vsync time and the prompt's receipt. Both can precede the listener's end.

**Fix.** It starts when the frame's callback runs. The 40 ms limit for media excludes the time in the `prompt` and `media`
listeners. The server sees rendering as delay, so a slow page's close win can be flagged.

**Test.** "excludes the time for which..." in `timing.test.js` and `media.test.js`.

The first fix always timed from the frame's callback, which added script jitter to every reaction and failed the promise check.
A frame whose callback runs within 16.7 ms keeps its vsync time, so that much rendering can still count as reaction.

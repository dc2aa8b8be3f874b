# The SDK emitted old rulings again

**Found by** a model tester of the player clients. A connection that stalled for 20 questions repeated 7 `ruling` events.

**Cause.** The SDK remembered only 32 events.

**Fix.** It remembers all: at most three short keys for each question.

**Test.** "emits no ruling again, however old its copy is" in `sessions.test.js`.

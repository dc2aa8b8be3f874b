# A resting thumb blocked the buzzer

**Found by** a model tester of the player clients. After a thumb had slipped 20 px, three taps on Buzz gave no answer.

**Cause.** The thumb starts a scroll gesture even if nothing can scroll, and Chromium then sends no pointer events for other
fingers.

**Fix.** An element with `touch-action: none` also takes a second finger's `touchstart`. /play allows no panning while it fits the
screen, which covers the choices.

**Test.** "a tap on the buzzer counts while a resting thumb has slipped" in `touch.spec.js`.

# A button in an iframe shortened the reaction

**Found by** a model tester of the player clients. A click after 511 ms was ranked with 228 ms.

**Cause.** `Event.timeStamp` counts from the origin of the element's window, not the SDK's.

**Fix.** `getInputTimeMs` converts it, for bindings and for `answer`. The checks for text fields and double presses now also
accept another window's elements.

**Test.** "converts the timestamp of a window..." in `timing.test.js`.

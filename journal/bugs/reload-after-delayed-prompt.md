# A reload added a node's pause to the reaction

**Found by** a model tester of the player clients. A reaction of 1,501 ms was ranked with 5,348 ms.

**Cause.** The SDK took the larger of the stored time and `elapsed_us`, which counts from the opening.

**Fix.** The stored origin decides, unless it shows a step of the wall clock. See also [backward-clock-step](backward-clock-step.md).

**Test.** "a reload after 2 s continues from the first display..." in `reloads.test.js`.

# A backward step of the wall clock shortened a reloaded page's reaction

**Found by** a reviewer of the fix in reload-after-delayed-prompt.md. Release 0.3.0 took the larger of the stored time and
`elapsed_us`, which hid such a step.

**Cause.** The two times alone cannot tell a step from a delayed first prompt: both make `elapsed_us` the larger.

**Fix.** The pages observe the step against their monotonic clocks. An open round checks every 100 ms, and stores its origin again.
A new document adds the step since `performance.timeOrigin`, up to `elapsed_us`. A difference of at most 100 ms counts as
rounding, and `elapsed_us` decides.

**Cost.** One timer during a question, and up to 100 ms for a player who reloads after a slightly delayed prompt.

**Still open.** No page observes a step between the old document's last check and the new one's start. Detecting it needs the
question's age in the first prompt. Guessing that age from the connection's silence would count a stalled primary as reaction time.

**Test.** The first tests of `reloads.test.js`; the open part is marked `todo` there.

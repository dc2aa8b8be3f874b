# A backward step of the wall clock shortened a reloaded page's reaction

**Found by** a reviewer of the fix in reload-after-delayed-prompt.md. Release 0.3.0 took the larger of the stored time and
`elapsed_us`, which hid such a step.

**Cause.** The two times alone cannot tell a step from a delayed first prompt: both make `elapsed_us` the larger.

**Fix.** The pages observe the step against their monotonic clocks. An open round checks every 100 ms, and stores its origin again.
A new document adds the step since `performance.timeOrigin`, up to `elapsed_us`. A difference of at most 100 ms counts as
rounding, and `elapsed_us` decides.

**Cost.** One timer during a question, and up to 100 ms for a player who reloads after a slightly delayed prompt.

**A step that no page observes.** When a connection ends during a question, its gateway reports how long ago `displayed` arrived.
The next session's prompt has that age as `min_elapsed_us`. It is a lower bound, so a stored time below it proves a step, and
`elapsed_us` decides. Rejected: the question's age in the first prompt, which would count that prompt's link delay as reaction
time, and a reply to each `displayed`, which adds a frame for each player to the burst.

**Still open.** A step shorter than a round trip stays within the bound. There is no bound if the old connection's end is not
noticed, or its gateway or the primary fails, because the report is not logged.

**Test.** `ResumedPromptTest` and the first tests of `reloads.test.js`; the open part is marked `todo` there.

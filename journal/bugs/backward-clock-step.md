# A backward step of the wall clock shortened a reloaded page's reaction

**Found by** a reviewer of the fix in [reload-after-delayed-prompt](reload-after-delayed-prompt.md). Release 0.3.0 took the larger of the stored time and
`elapsed_us`, which hid such a step.

**Cause.** The two times alone cannot tell a step from a delayed first prompt: both make `elapsed_us` the larger.

**Fix.** The pages observe the step against their monotonic clocks. An open round checks every 100 ms, and stores its origin again.
A new document adds the step since `performance.timeOrigin`, up to `elapsed_us`. A difference of at most 100 ms counts as
rounding, and `elapsed_us` decides.

**Cost.** One timer during a question, and up to 100 ms for a player who reloads after a slightly delayed prompt.

**A step that no page observes.** When a connection ends during a question, its gateway reports how long ago `displayed` arrived.
The next session's prompt has that age as `min_elapsed_us`. It is a lower bound, so a stored time below it proves a step.
Rejected: the question's age in the first prompt, which would count that prompt's link delay as reaction
time, and a reply to each `displayed`, which adds a frame for each player to the burst.

**That fix charged a late first prompt.** A model tester of the player clients found it. A proven step selected `elapsed_us`, which
counts from the opening: after a first display 3 s late and a step of -400 ms, 3,000 ms was ranked as 6,266 ms. The page now takes
`min_elapsed_us` plus the time since its join, which replaces the round trip that the bound omits, and reports 3,000 ms. It also adds
the time at which the previous page resumed, because the bound counts from that page's display if an earlier report was lost. So a step
after two reloads can overcharge, up to `elapsed_us`.

**A forward step got `exceeds_round_trip`.** The same tester saw it: after a step of 1 s, 3,000 ms was reported as 4,035 ms.
`elapsed_us` cannot prove such a step, because a failover can understate it. The prompt now has the server's upper bound,
`max_elapsed_us`. A stored time above it plus the time since the join is a step. Steps of 0.2 and 1 s now give 3,020 ms.

**Still open.** A step that stays within the bounds changes the time:

- Backward, by up to a round trip. There is no bound if the old connection's end is not noticed, or its gateway or the primary fails.
- Forward, by up to the first prompt's delay plus the duration of the join. If the join waited longer than the step, as for an election,
  the answer can still be refused.

**Tried.** Taking the larger of the stored time and `elapsed_us` without `min_elapsed_us` passes the backward test, but charges 5,950
instead of 2,150 ms in three tests of delayed prompts. Not built: logging every display. It would cover a node that fails after that
commit, at one more record for each player in the burst, but not the following case.

**Why no rule is always right.** Take a link that fails just after it delivers the prompt. In one history the prompt took 1 s. In the
other it took no time, and the wall clock, which was 1 s ahead, steps back between the pages. The stored origin, the new page's clock and
all that the server reads are equal, but the reaction times differ by 1 s. Only a wall clock that is continually compared with the
servers' clocks could tell them apart, and the design synchronizes no clocks.

**Test.** `ResumedPromptTest` and the first tests of `reloads.test.js`; the open parts are marked `todo` there.

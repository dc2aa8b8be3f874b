# An impossible time after a reconnect

- **Found by:** A model tester of timing.
- **Symptom:** A player who got their first prompt 3 s after the opening reported 2,500 ms at once, and won.
- **Cause:** The question's age bounded every resumed prompt, even when the primary knew that it was the player's first.
- **Fix:** `FirstPrompts` keeps the time of that prompt, until a later session is timed from the opening. It bounds the refusal
  only; flags and verification still count from the opening.
- **Test:** `LateFirstPromptTest`.
- **Cost:** None measured. The time is not logged, so a failover between that prompt and the answer leaves the question's age as
  the bound. Overstating gains no rank.

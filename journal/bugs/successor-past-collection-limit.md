# A successor past the collection limit

- **Found by:** A model tester of timing.
- **Symptom:** A second token ignored the `cutoff` frame and answered at 900 ms. After the bot that had closed the question was
  disqualified, it won unflagged, although a 400 ms player had been told to pass.
- **Cause:** `Judgements.flagSuccessor` clamped the negative margin to 0.
- **Fix:** The margin stays negative, as the manual's formula has it. A bit in the answer's evidence, written from protocol
  version 4, selects the rule, so logged judgements and erasures keep their effect. Leaving the question without a winner was
  rejected: such an answer can also be the fastest, when its player got the frame late.
- **Test:** `BuzzerModeTest.successorPastTheCollectionLimitIsFlagged`.
- **Cost:** An honest successor over 50 ms past the limit is flagged. Answers that an earlier release bound keep the old rule.

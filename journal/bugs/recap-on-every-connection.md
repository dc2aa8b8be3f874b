# A reloaded page sometimes showed a result without its question

- **Found by:** the browser tests, on a loaded machine
- **Symptom:** After a reload, /play showed "Result" in place of the prompt.
- **Cause:** A reloaded page dials several connections. Only the first that the primary admitted got the `recap`, and another
  could deliver the ruling sooner.
- **Fix:** Every connection gets the recap of a question that was ruled before its session began.
- **Test:** `PrizeShowIT.aReloadedClientGetsItsQuestionAndChoiceBack`.

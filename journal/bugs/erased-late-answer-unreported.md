# An erased late answer was not reported after a disqualification

- **Found by:** a review of unconfirmed leads.
- **Symptom:** Answers of 300 and 500 ms are ranked, and a late one of 400 ms is erased. After the disqualification of the first player, the second won with no `late_winners`.
- **Cause:** The erasure kept the time of a late answer only if it had been reported.
- **Fix:** It keeps each question's fastest such time, without an ID. An outcome lists it whenever it beats the winner. Logged erasures must replay unchanged, so the step has a new record tag.
- **Rejected:** A feed event. It would have the type `erased`, which tells a consumer nothing.
- **Test:** `LateWinnerTest.disqualificationReportsAnErasedLateAnswerThatBeatsTheSuccessor`.

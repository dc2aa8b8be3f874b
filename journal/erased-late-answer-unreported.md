# An erased late answer is not reported after a disqualification (open)

- **Found by:** a review of unconfirmed leads.
- **Symptom:** Answers of 300 and 500 ms are ranked, and a late one of 400 ms is erased. After the disqualification of the first player, the second wins with no `late_winners`.
- **Cause:** The erasure keeps the time of a late answer only if it has been reported.
- **Not built:** Keeping the fastest such time under an empty player ID. Logged erasures must replay unchanged, so it needs a new log record.
- **Workaround:** Close the room before erasing a player who answered late.
- **Test:** `LateWinnerTest.disqualificationReportsAnErasedLateAnswerThatBeatsTheSuccessor`, expected to fail.

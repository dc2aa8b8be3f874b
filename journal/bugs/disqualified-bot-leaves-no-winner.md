# A disqualified bot left no winner

- **Found by:** Known from the design of buzzer mode; a model tester of timing showed it on real processes.
- **Symptom:** A bot pressed at 110 ms, everybody else was told to pass at about 210 ms, and its disqualification left nobody.
- **Cause:** The collection limit was the leading answer's round trip, which a real bot keeps short.
- **Fix:** From protocol version 4 the limit is always the closing reaction plus 1 s, the documented maximum. Collecting until a
  runner-up exists was rejected: a second bot defeats it. Collecting for the whole window would remove buzzer mode.
- **Test:** `BuzzerModeTest.playerWithinOneSecondSucceedsDisqualifiedBots`.
- **Cost:** A buzzer ruling comes up to 1 s later, less `trailing_ms`, unless everybody answers: 900 ms in `DeadlineTest`. A
  player over 1 s slower than the bot still passes. Only `trailing_ms` covers that, because nobody knows at the time that the
  leader is a bot.
- **Why the rest stays open:** Until its disqualification, a bot's frames are those of a fast honest player, so any rule collects equally
  long after both. Collecting longer delays every buzzer room in which somebody does not press. Reopening the question breaks P1, and
  asks players who have seen the answer.
- **No fix keeps the promises.** Take a press at 110 ms and a player who would press at 1,500 ms. The collection limit is promised to be at most
  1,110 ms, and the host can disqualify at any time after the ruling, so the ruling cannot depend on it. It lacks the second press, and no answer may be
  added afterward. Timing the player on after the limit, only for `late_winners`, fails too: by then their page shows the ruling, so they do not press.
  `KnownTimingIssuesTest.playerOverOneSecondSlowerThanABotMayAnswer` is expected to fail.

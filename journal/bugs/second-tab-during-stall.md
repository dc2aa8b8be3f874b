# A tab that opened during a stall was timed from the opening

- **Found by** a model tester of the reload fixes.
- **Symptom.** The link stalled, a question opened, and the player opened a second tab. In 3 of 7 runs, 720 ms was ranked as 1,690 ms.
- **Cause.** Both tabs get the prompt when the link resumes. The old one recorded that it had, but a replaced session stores no
  display time, so the new one fell back to `elapsed_us`. So did the reload of a page that had the prompt but no frame yet.
- **Fix.** A session's checkpoint holds the origin of its round: the prompt's arrival, and then its display. Without a saved round, a new session
  takes the earliest of them, if this browser has a checkpoint of every earlier session.
- **Two more races**, found by reading, had the same effect. A checkpoint was deleted before it was written again, and another tab could read between
  the two. An origin that rounding put 1 ms in the future counted as a clock step.
- **Cost.** Against a tab that has not drawn the prompt yet, the time includes that tab's rendering. An inactive session writes once more for each question.
- **Test.** `prompt-checkpoint.test.js`. In Chromium, the tester's case failed in 1 of 8 runs before the fix, and in 0 of 30 after it.

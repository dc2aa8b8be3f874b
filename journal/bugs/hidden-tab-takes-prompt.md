# A hidden tab took the prompt from a newer one

- **Found by** a model tester of the pages, in Chromium, without any fault.
- **Symptom.** A player on an 800 ms link opened her invitation again, 1.5 s before a question. She pressed 300 ms after her only display, and was ranked
  with 2,531 ms. In buzzer mode the hidden tab had passed for her. A slower player won, verified.
- **Cause.** The old tab holds the seat until the new one has joined, and a hidden tab is timed from the prompt's arrival.
- **Fix.** A hidden tab that knows of a later session takes no new prompt. It closes its connections as an unload does, so the question awaits the
  new tab, whose time starts at 0. It reconnects if it becomes visible before it is replaced, so a tab that never joins cannot end it.
- **That fix kept a tab offline**, as a second model tester showed. After the new tab was closed before its join, the old one disconnected at every prompt
  while hidden, and so missed a question that opened just after it became visible. It now yields only while the later session has no checkpoint,
  which means visible and running, and for at most 60 s after that session's start.
- **Cost.** Such a win is unverified, as after a reload. If the new tab never joins, one question waits as for a reload.
- **The prompt can also arrive while the new page is still downloading.** No script of that page has run, so the old tab cannot tell this from
  any other time that it is hidden. Deferring every hidden tab's prompt would break the documented timing, and hold a room for each player who looks away.
  That was first taken for a limit, but it asks the wrong tab. The new one can tell afterward: a checkpoint now says whether its page was ever
  visible with the prompt, or played its sound. If no earlier page was, the time starts at 0. With 900 ms for each request, a press after 270 ms was ranked
  with 1,904 ms before, and with 275 ms now, unverified.
- **Rejected: no `displayed` frame from a hidden tab.** It would keep `min_elapsed_us` exact, but every hidden tab would look like an unanswered prompt.
  The new page ignores that bound instead, if it comes from an unseen delivery.
- **Limit.** The hidden tab still passes at the cutoff ([why](../decisions/indistinguishable-times.md)).
- **Test.** `prompt-checkpoint.test.js`. The tester's three cases give 303 to 310 ms.

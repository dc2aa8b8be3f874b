# A tab that opens during a stall can be timed from the opening

- **Found by** a model tester of the reload fixes.
- **Symptom.** The link stalled, a question opened, and the player opened a second tab. In 3 of 7 runs, 720 ms was ranked as 1,690 ms.
- **Cause**, by reading. Both tabs get the prompt when the link resumes. The old one records that it has, but a replaced session stores no
  display time, so the new one falls back to `elapsed_us`.
- **Open.** No fix was tried. The old tab's checkpoint could hold the time of its prompt.
- **Test.** `a tab continues from a display in the tab that it has just replaced`, expected to fail.

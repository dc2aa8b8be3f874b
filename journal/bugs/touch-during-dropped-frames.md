# A touch that stopped a scroll submitted a choice while frames were dropped

- **Found by** a model tester, who stopped Chromium's GPU process for 400 ms during a fling.
- **Cause.** The SDK awaited the browser's click only if a scroll event was under 100 ms old. Scroll events come only with frames.
- **Fix.** A scroll lasts until `scrollend`, or until 10 frames have had no scroll event. `scrollend` alone would not do: older browsers lack it, and every later touch would then need a click.
- **Test.** `answer-binding.spec.js`, "200 ms after a scroll event".
- **Cost.** A touch just after a scroll needs the browser's click for slightly longer.

# A prerendered page ended the visible page's session

- **Found by** a model tester, from a report about the HTML standard: on a 900 ms link the visible page ended as `replaced`, and a slower player won.
- **Cause.** A session that is still joining stops when `localStorage` shows a later start. Chromium shares that storage with a prerendered page, but opens none of its WebSockets.
- **Fix.** A prerendered page records its start and dials only when it is activated.
- **Test.** `platforms.test.js`.
- **Cost.** It dials up to 100 ms after the activation.

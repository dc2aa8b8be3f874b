# The host page could not reject a spelling of over 1,000 players

- **Found by** a model tester, by reading.
- **Symptom.** Over 1,000 players typed "ano", and the host accepted only "año". The regrade was refused.
- **Cause.** `text` grading equates both, so the page lists the rejected players, and that list has a limit.
- **Fix.** Above the limit, the page sends an `exact` key with every accepted spelling.
- **Test.** `grading-options.test.js`.

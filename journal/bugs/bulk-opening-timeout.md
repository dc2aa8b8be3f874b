# A bulk opening outlasted its timeout and lost its results

- **Found by:** a model tester of the clients
- **Symptom:** With `timeoutMs` 15,000, `openQuestions` rejected after 28 s.
- **Cause:** Each repetition for the unavailable rooms got the whole timeout, and its failure discarded the results of the rooms
  that had opened.
- **Fix:** In both clients, repetitions share one deadline, and a failed one leaves the earlier results.
- **Test:** "a bulk opening ends at its timeout" in `host-client.test.js`;
  `HostClientTest.keepsTheResultsOfABulkOpeningWhoseRetryFails`.

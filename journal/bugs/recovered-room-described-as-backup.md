# The host page said that a recovered room came from a backup

**Found by** a model tester of clients, as a lead.

**Symptom.** After `recover`, a win was explained with "This room comes from a backup", although nothing had been restored.

**Cause.** `describeVerification` took `judgements_may_be_missing` for a restore. A recovery sets it too.

**Fix.** The sentence names both causes. **Cost.** None.

**Test.** "a verdict names every doubt, and calls no doubtful win verified" in `web/test/unit/host-results.test.js`.

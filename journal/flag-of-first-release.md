# Replaying a log of 0.1.0 lost flags, and stopped the intact replica

- **Found by** a tester of upgrades.
- **Symptom.** Nodes returned different flags for an unranked answer, and the one with the original data exited as diverged.
- **Cause.** Release 0.1.0 stored the flag of every answer. The replay kept it only for ranked ones, so a replica with a later snapshot differed.
- **Fix.** The replay keeps every flag. Stores that 0.2.0 or 0.3.0 has replayed cannot recover it, so the store digest omits that one flag in rulings of 0.1.0. That changes the checksum, so a replica takes no part in the comparison of such pages before protocol version 4.
- **Test.** `StoreDigestTest.aRulingOfFormatOneKeepsTheFlagOfARefusedAnswerAndTheDigestIgnoresItsLoss`. Its last assertion, that the other replica returns the flag too, is expected to fail.

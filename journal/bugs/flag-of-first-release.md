# Replaying a log of 0.1.0 lost flags, and stopped the intact replica

- **Found by** a tester of upgrades.
- **Symptom.** Nodes returned different flags for an unranked answer, and the one with the original data exited as diverged.
- **Cause.** Release 0.1.0 stored the flag of every answer. The replay kept it only for ranked ones, so a replica with a later snapshot differed.
- **Fix.** The replay keeps every flag. Stores that 0.2.0 or 0.3.0 has replayed cannot recover it, so the store digest omits that one flag in rulings of 0.1.0. That changes the checksum, so a replica takes no part in the comparison of such pages before protocol version 4.
- **Test.** `StoreDigestTest.aRulingOfFormatOneKeepsTheFlagOfARefusedAnswerAndTheDigestIgnoresItsLoss`. Its last assertion, that the other replica returns the flag too, is expected to fail.

## What remains

Releases 0.2.0 and 0.3.0 dropped the flag, and truncated the log that held it. This release drops none. The flag came from a token bucket in the memory of a primary of 0.1.0,
and no stored value determines it. So a replica that lost it holds the same bytes as one whose answer was never flagged, and cannot tell the two cases apart.
Only an unranked answer is affected. Its refusal, its evidence and every ruling are equal on all nodes, and nothing is decided by its flag.
An independent check accepted this as a limit only if every replica lost the flag. Otherwise a merge is possible, so that case is a known issue.

| Option | Verdict |
|---|---|
| Hide the flag on every node | Equal responses, but drops data that a direct upgrade from 0.1.0 keeps |
| Merge the flags among the replicas, like the roster | Possible while one replica still has the flag. It needs a new log record that rewrites stored results, and a scan of every store. Not built |
| Copy the store from another replica | The operator's remedy |

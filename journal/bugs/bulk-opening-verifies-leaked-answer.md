# A bulk opening verified a win after the answer was revealed

- **Found by** three model testers, on real processes.
- **Symptom.** A room that opened after another had revealed the correct choice verified a win with that choice.
- **Cause.** The bound on the reveal took three kinds of ignorance for secrecy. A deposed primary replied from its own state. A retry was recognized by the exact text of its prompt, and so was a room in `other_rooms`. A shard that was silent for 200 ms counted as not opened.
- **Fix.** A primary replies after a commit. A retry is recognized by its canonical hash, and from protocol version 6 a link needs no comparison. A silent shard is awaited for 2.5 s, and then counts as revealed. See [the decision](../decisions/withheld-rulings.md).
- **Tests.** `WithheldRulingTest.primaryWithoutACommitVouchesForNoSecret`, `preparationRecognizesAReformattedRetryAndTrustsALink` and `RevealBoundTest`.
- **Cost.** One commit in each shard before a withholding bulk opening. During a failover all its rooms wait, and beside a shard without a majority they open after 2.5 s, with unverified wins.

# A read saw part of a record

- **Found by** a model tester of the host API.
- **Symptom.** An outcome that was read during a disqualification named the successor as a verified winner, without the late
  answer that beats it. By the same cause, the player list showed a banned player as `left`, and the room list could omit a
  question that was being ruled.
- **Cause.** Long reads run on other threads against the live store, while the shard's thread applies records.
- **Fix.** The shard's thread notes which rooms such records change. It checks that at the end of a query, and repeats the read
  itself after a change. A RocksDB snapshot for each read would also need a copy of the deferred writes and unfinished results.
- **Test.** `ConcurrentReadTest`.
- **Cost.** One more task on the shard's thread for each read of questions or answers.

# A gap between snapshot and log hung the start

**Found by** a model tester of storage.

**Symptom.** A node that lacked its first log segments neither exited nor became ready.

**Cause.** The library throws on a thread that only logs, and its start waits for that thread.

**Fix.** Opening the log fails unless it continues the snapshot.

**Cost.** None.

**Test.** `ReplicaFilesTest.gapBetweenSnapshotAndLogIsFatal`.

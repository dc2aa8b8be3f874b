# A snapshot copy ignored disk errors, and a cancellation orphaned it

**Found by** model testers of storage and of faults known from other systems.

**Symptom.** A failed fsync left the node healthy. A full disk made it load its old snapshot under the new index. An
election during the last fsync left a snapshot with deleted rooms on the disk.

**Cause.** The library's copier swallows I/O errors, and cancels with an interrupt.

**Fix.** `SnapshotDownload` replaces it. Any local error is fatal, and a cancellation ends only the wait for a chunk.

**Cost.** A failed chunk request restarts the copy; the library tried three times.

**Test.** `ReplicaFilesTest.diskErrorAtTheEndOfASnapshotCopyIsFatal`, `SnapshotDownloadTest`.

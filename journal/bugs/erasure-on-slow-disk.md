# A slow disk kept a deleted room in its log

**Found by** a model tester of storage.

**Symptom.** With 1 s fsyncs on one node, a deleted room's prompt stayed in a log file, although the gauge of pending erasures was 0.

**Cause.** A replica applies entries that its own disk has not stored. The eraser started a segment with the next append, which then
held the room's queued entries, and was never truncated. The pass did not check its result.

**Fix.** The segment starts after the commit index, within a batch if necessary. A pass ends only once no file holds an entry up to
that index, and is otherwise repeated.

**Cost.** At most one more fsync in each pass.

**Test.** `SegmentedLogStorageTest.requestedSegmentStartsAfterTheEntriesThatWereStillQueued`.

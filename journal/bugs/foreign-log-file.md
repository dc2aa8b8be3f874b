# One foreign log file overwrote intact replicas

**Found by** a model tester of storage.

**Symptom.** With one log segment of another cluster, a replica won the election, and the shard's rulings became 404.

**Cause.** Only directories named their owner.

**Fix.** `OwnerTag` puts a hash of cluster and group into the first record of each batch, as a Protocol Buffers field that
older releases skip, and into each snapshot. A new segment format would have prevented going back during an upgrade. An
untagged segment must not have a term above the stored one.

**Cost.** 10 bytes for each batch. A foreign file of an older release with a low enough term still passes.

**Test.** `ReplicaFilesTest.fileOfAnotherClusterIsFatal`.

**Untagged segments.** At its first start with 0.5.0, a replica stores the names of the segments whose first record has no tag, and later refuses any other.
A new replica's list is empty. Looking for a tag anywhere in the segment would refuse an own segment whose tagged end Raft has truncated.
See `SegmentedLogStorageTest`, and [what remains](../decisions/indistinguishable-origins.md).

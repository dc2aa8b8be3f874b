# An excluded node passed its reset to replacements

**Found by** a model tester of the fixes to recovery.

**Symptom.** After two separate recoveries, the first survivor returned and excluded itself. Replacements then never joined, and the second
survivor could exclude itself at its next start.

**Cause.** The excluded replica still sent reports, so an empty replica stored the resets of both histories.

**Fix.** A node with an excluded replica sends no report. Silencing only that replica did not suffice on real processes, where
another replica of the node had not met the other history.

**Cost.** The other members count it as down.

**Limit.** It still reports between its start and its first contact with the other history.

**Test.** `ReplicaRecoveryTest.replicaThatAnOverrideMissedIsNeitherDeletedNorOverwritten`.

**The cluster map.** One of two runs on real processes still left a replacement unready. By reading, the excluded node also served its map, whose
version is the higher one if its recovery drew the later epoch. It now serves none (`ExcludedNodeTest`). Four of four runs then passed, one of
them with that order of epochs.

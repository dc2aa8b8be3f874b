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

**Before the exclusion.** An empty replica that met both survivors still merged their resets. It now adopts nothing from such a round, and joins once one of
them stops. If it has already adopted the other history, it excludes itself, so that no survivor learns of that reset.

**Open.** That replacement needs an empty disk again. Until it meets the second survivor, the first is a working cluster with the right ID, and nothing says
that it was given up. Switching later would lower a stored term, and could drop rulings that the replacement has acknowledged.
`ReplicaRecoveryTest.replacementThat*` has the three cases, of which the last is expected to fail.

**After another restart** the node rejoined, took replicas, and was excluded again, as a model tester of the operator's tools showed. Its stored map no longer assigned the
shard, so the kept replica did not start. It now starts as soon as its deletion is refused because of a reset (`ExcludedNodeTest`). A stored exclusion was rejected, because
it would outlast the operator's choice of that node's history. As at its first return, the node counts as up for a few seconds, and a move to it is cancelled after the rebuild delay.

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

**Still open.** In one of two runs on real processes after the fix, one of two replacements was not ready within 45 s, while all rulings were served.
The cause was not found, so it has no test. The replacement may have taken the excluded seed's cluster map.

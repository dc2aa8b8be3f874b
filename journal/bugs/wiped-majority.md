# A wiped majority lost rulings silently

**Found by** the fault tests, and then documented as a limit. A reader found the second cause.

**Symptom.** A second disk of three was emptied before the first had been refilled. The group went on from the third log,
which can lack published rulings.

**Causes.** The recovery rule took any complete round as sufficient. The server also counted a replica as recovered after a
confirmed read, even if the rule refused because its log was still behind the best report.

**Fix.** A replica that starts empty stores the position that it must reach, and reports itself as wiped until then. A round
with a wiped quorum fails until an operator runs `recover`, whose `--lost` is now optional. Empty replicas of a group that the
map knows as formed do not form it again. The server takes its stage from the rule.

**Cost.** Such a group stops even if the third log happens to be complete. A group of one replica is not covered.

**Test.** `ReplicaRecoveryTest.wipedMajorityWaitsForTheOverride`.

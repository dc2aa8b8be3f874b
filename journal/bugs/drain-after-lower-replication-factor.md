# A drain that could never finish was accepted

Found by a tester of the operator's tools.

**Symptom.** After `cluster.replication_factor` was lowered from 5 to 3, a drain of one of five nodes waited until its timeout.

**Cause.** The check for enough machines used the setting, but existing groups keep their size.

**Fix.** It also uses the size of the largest group. There is no cost.

**Test.** `MapPlannerTest.drainNeedsMachinesForShardsThatPredateALowerReplicationFactor`.

# Restored shards ignored the replication factor

Seen once by a model tester, and confirmed in the planner's model.

**Symptom.** With `cluster.replication_factor=5` and three founders, restored shards had three replicas.

**Cause.** They form on the founders, and no later move changed the size of a group.

**Fix and cost.** The planner adds the missing replicas once enough machines have joined, also in a cluster that was restored
earlier. Those shards are `moving` until then.

**Test.** `MapPlannerTest.restoredShardsGrowToTheReplicationFactor`.

# An outage cancelled a drain

Found by a tester of membership.

**Symptom.** Drained nodes took replicas again.

**Cause.** The flag was removed with the lost member.

**Fix and cost.** The map keeps up to 4,096 tombstones. Earlier releases ignore them.

**Test.** `MapPlannerTest`.

# The protocol version rose while an old node was down

Found by a tester of upgrades.

**Symptom.** No node could go back.

**Cause.** The lost member was removed after the rebuild delay.

**Fix and cost.** During an upgrade only drained members are removed, so the operator must drain a lost one.

**Test.** `MapPlannerTest`.

# A duplicate node ID evicted the running node

Found by a tester of membership.

**Symptom.** The intact node exited after a control election.

**Cause.** A new leader compared addresses only with the heartbeats of its term.

**Fix and cost.** It also uses the map. A changed address waits up to 10 s after an election.

**Test.** `MapPlannerTest`.

# A revoked key worked again after a restart

- **Found by** a model tester, with six nodes.
- **Symptom.** After `keys revoke`, every node restarted, the control group last. Until it returned, the key worked, and could disqualify a winner.
- **Cause.** A node stored the cluster map only when its own groups changed, and confirmed a revocation from memory.
- **Fix.** A change of the revoked keys stores the map, and the confirmation follows that write. A node without any map answers 503, except for its metrics and status.
- **Test.** `StoredRevocationTest` and `RouterWithoutMapTest`.
- **Cost.** One synchronous write on each node for each revocation.

# One erasure removed a player twice

- **Found by** a tester of the fixes to host writes.
- **Symptom.** A player who was invited again during a long erasure lost the new seat when the first pass ended.
- **Cause.** After a judgement or a failover, the primary submitted the whole request again, outside the fence.
- **Fix.** A request that finds a stale pass restarts it at once, with a new record, and nothing is submitted again. A judgement or close
  during a pass counts as following the request. Until every node runs 0.4.0, such a request gets 503 after the stale pass, and its retry starts a new one.
- **Test.** `PlayerErasureTest.keepsALaterInvitationDespiteAJudgement`.

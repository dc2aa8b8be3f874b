# A wrong stamp key passed the seed check

Found by a tester of membership.

**Symptom.** The node became ready.

**Cause.** Unreachable seeds and the node itself counted as agreeing.

**Fix and cost.** A second rule counts only other seeds and control members that answer. Readiness can wait for a probe timeout.

**Test.** `PeerProbesTest`, `KeyFileIT.anotherStampKeyPreventsTheStartAlthoughOnlyOneSeedAnswers`.

# An erasure was refused after it had taken effect

- **Found by** a model tester of the host API.
- **Symptom.** A judgement and an opening during a long erasure made it end with 409 `question_open`, although the player was erased.
- **Cause.** A judgement makes the primary submit the request again, and that second pass could be refused like a first.
- **Fix.** The second pass replies "unavailable" instead. The node repeats the request with its idempotency key, which then succeeds.
- **Superseded** by [a restart of the pass](erasure-after-invitation.md), which cannot be refused.
- **Test.** `PlayerErasureTest.isNotRefusedOnceItHasTakenEffect`.

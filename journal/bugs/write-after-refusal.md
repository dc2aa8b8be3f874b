# An abandoned opening succeeded after its refusal

- **Found by** a model tester of the host API.
- **Symptom.** An opening timed out at a paused node, and its retry got `previous_question_open`. The node resumed and opened
  the question. Judgements had the same gap.
- **Cause.** Neither was fenced, and a refusal left no trace.
- **Fix.** The node fences both like any other write. A refusal whose cause can end is stored under the request's idempotency
  key before it is reported, so the clients need no token, and no further round trip, for an opening.
- **Test.** `RepeatedWriteTest.aDelayedAttemptDoesNotSucceedAfterARefusal`, `FencedWritesTest`.
- **Cost.** An opening waits for one more request to the primary and for the 1 ms connection check. A refusal takes a second commit.

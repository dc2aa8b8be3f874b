# A show's judgement succeeded after its key was refused

- **Found by** a model tester.
- **Symptom.** A regrade of an open question got 409, and its repetition with the same `idempotency_key` later changed the winner. A `fencing_token` was ignored.
- **Cause.** The API node refused by itself, and sent the root an unfenced command, whose sequence number and outcome differ between attempts.
- **Fix.** Each attempt derives its command under a fencing token. The write's ID omits the derived fields, and the root answers every refusal and repetition.
- **Test.** `ShowAcrossRoomsTest.refusedJudgementStaysRefusedWithAnotherSequenceNumber`.
- **Cost.** One more request to the root. A judgement that loses to concurrent ones for 3 s gets 503, which the clients retry.

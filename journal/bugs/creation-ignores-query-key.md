# A creation ignored the query parameter idempotency_key

- **Found by** a model tester of the storage.
- **Symptom.** Each attempt of `POST /v1/rooms?idempotency_key=K` created a room.
- **Cause.** Only this route and that of shows read the key from the body, and unknown query parameters are ignored.
- **Fix.** Both use the parameter if the body has no key.
- **Tests.** `RoomCreationTest.queryParameterIsAnIdempotencyKeyToo`.

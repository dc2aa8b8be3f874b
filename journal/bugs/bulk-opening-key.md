# A refused bulk opening took effect later

- **Found by** a tester of the fixes to host writes.
- **Symptom.** A room got 409 from `openQuestions`, and a delayed attempt then opened the question.
- **Cause.** Both host clients generated a new idempotency key when they repeated the rooms that had 429 or 503.
- **Fix.** A batch keeps one key.
- **Tests.** `HostClientTest.splitsABulkOpeningAndRetriesOnlyUnavailableRooms` and `host-client.test.js`.

# One lost room delayed the results of a bulk opening

- **Found by:** a review of unconfirmed leads.
- **Symptom:** `openQuestions` of both host clients repeated a room's `data_may_be_lost` until the timeout, while the other rooms' questions ran.
- **Cause:** They retried every 503, but this one is permanent.
- **Fix:** That result is final at once. A call for one room still retries it, which withholds no other result.
- **Test:** `HostClientTest.bulkOpeningDoesNotRetryALostRoom`, and "does not retry a lost room" in `host-client.test.js`.

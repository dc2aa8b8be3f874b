# The JavaScript host client ignored `Retry-After`

- **Found by:** a model tester of connectors
- **Symptom:** With the last URL down, other nodes were retried after 116 ms instead of 1 s.
- **Cause:** The client waited only after a pass over the URLs, and only for the last attempt's value.
- **Fix:** A request keeps the earliest retry time of each URL, and takes the URL that permits the earliest attempt.
- **Test:** Two `Retry-After` tests in `host-client.test.js`.

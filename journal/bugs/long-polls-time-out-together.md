# Long polls that timed out together never recovered

- **Found by** a model tester of the JavaScript host client, with 4,000 rooms over TLS on three cores.
- **Symptom.** After one node paused for 10 s, about 2,500 `waitForRuling` calls failed as unreachable, although two nodes were healthy.
- **Cause.** Long polls need no permit, so each failover began thousands of handshakes on one thread, which outlasted the attempt's timeout.
- **Fix.** Once a request's `wait_ms` has passed, its retries do not wait, and take a permit like any read.
- **Test.** "long polls that time out together..." in `host-client.test.js`. One rerun of the tester's case had no failed call.

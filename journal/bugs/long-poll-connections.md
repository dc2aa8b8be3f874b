# Long polls took all of the Java client's connections

- **Found by:** a model tester of connectors
- **Symptom:** With 4,000 `awaitRuling` calls, a void took 18 s.
- **Cause:** One limit of 1,024 connections for each URL covered long polls, reads and writes.
- **Fix:** Long polls have their own pool, as large as a node's limit of 20,000.
- **Test:** `HostClientTest.longPollsLeaveConnectionsForOtherCalls`.
- **Cost:** One file descriptor for each waiting call.

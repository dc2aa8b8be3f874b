# Writes that awaited a release blocked both host clients

- **Found by** a model tester of the clients.
- **Symptom.** 4,000 closes of withheld rooms made every other call of the JavaScript client time out. Behind nginx, the Java client delayed another room's write by 8 s.
- **Cause.** Such a write is a long poll, but held one of 256 permits, or a pipelined connection.
- **Fix.** In JavaScript these writes have their own permits, which they return after 250 ms. In Java, closes, deletions, releases and bulk openings have a connection each, and single openings are pipelined only with each other.
- **Tests.** `HostClientTest.writeThatAwaitsAReleaseBlocksNoOtherRoom` and `host-client.test.js`.
- **Cost.** A waiting write occupies a connection. In Java, an opening behind a waiting one is delayed until its hedge after 1 s.
- **Missed at first.** A model tester found that the Java client pipelined a show's opening behind a room's held one, without a hedge, so its prompt was 7.7 s late. It now has its own connection, as has a release of many rooms. `HostClientTest.writeThatAwaitsAReleaseBlocksNoOtherRoom` covers both.

# One unavailable shard kept an announcement from all rooms

- **Found by** a tester of the fixes to host writes.
- **Symptom.** `announceMediaToRooms` ended with 503 and reached no room of the available shards.
- **Cause.** `POST /v1/fencing-tokens` failed if any shard did.
- **Fix.** It marks that group as `unavailable`, and both host clients request its token again. The other groups still wait for the node's timeout.
- **Tests.** `FencedWritesTest.anUnavailableShardFailsOnlyItsGroup`, `HostClientTest.requestsTheTokenOfAnUnavailableGroupAgain` and `host-client.test.js`.

# The erasure gauge ignored stored replicas that did not run

- **Found by** a model's review. It was shown in a unit test, not on real processes.
- **Symptom.** The gauge was 0 on a node that had not started its replicas, or that kept one after `recover`.
- **Cause.** It counted the running replicas of the map's shards.
- **Fix.** It considers every replica directory, and one that does not run is pending. Cost: a directory listing in each scrape.
- **Test.** `RoomEraserTest`.

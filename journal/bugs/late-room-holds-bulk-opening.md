# One late room delayed its shard, and unverified other shards

- **Found by** three model testers.
- **Symptom.** One room whose previous ruling was withheld delayed every room of its shard by up to a window. Above 1,000 rooms, all wins had `may_follow_reveal`. So had those of a later question with an equal body, after a room had skipped one.
- **Cause.** A shard's survey and openings waited as a whole, and the wait looked like a silent shard. A node applied one room's remembered failure to any request that named it.
- **Fix.** `ShardOpener` opens each room after its own release, and a survey waits for no release. A request that names a later question of an opened room is no retry.
- **Tests.** `BulkOpeningRoutesTest` and `RevealBoundTest`.
- **Cost.** A shard with waiting rooms takes a second commit for its survey.

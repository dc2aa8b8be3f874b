# `status` called recovered shards healthy while they answered 503

- **Found by** a model tester of upgrades.
- **Symptom.** After `recover` during an upgrade, the shards refused requests, but `status` showed no risk once the lost nodes were replaced.
- **Cause.** Their leaders wait for protocol version 4 to mark the loss. The status considered only leaders and replicas.
- **Fix.** Below that version, a shard whose leader's term follows a reset is `unavailable`, and a risk gives the reason. No message changed.
- **Test.** `StatusBuilderTest.recoveredShardsAreUnavailableUntilTheUpgradeEnds`.
- **The summary** still blamed a missing leader or majority. It now leaves the cause to the risk of each shard, which the same test checks.

# Recovering the first shard duplicated rooms of other shards

**Found by** a model developer as a lead, and shown by a model tester of recovery.

**Symptom.** After `recover` of shard 0, a repeated creation made a second room for 6 of 6 keys whose rooms were intact.

**Cause.** Only the first writable shard stored the keys, and a missing claim counted as a new key.

**Fix.** `RoomClaims` also stores the claim on the room's shard, before the room, so the two are lost only together. If the first shard
has lost history, it adopts such a copy. Refusing every unknown key instead would have ended creations with a key for ever.

**Cost.** A creation with a key takes one more read, and usually one more write. After a loss in the first shard, it needs every
writable shard to be available. After a restore it asks each restored shard with a copy.

**Limit.** A room that was created before the end of the upgrade to 0.4.0 gets its copy only when its creation is repeated.

**Tests.** `RoomCreationTest`: `keyOfASurvivingRoomOutlastsTheRecoveryOfTheFirstShard`, and for the limit `keyFromBeforeTheUpgradeOutlastsTheRecoveryOfTheFirstShard`,
which is expected to fail.

# Recovering the first shard duplicated rooms of other shards

**Found by** a model developer as a lead, and shown by a model tester of recovery.

**Symptom.** After `recover` of shard 0, a repeated creation made a second room for 6 of 6 keys whose rooms were intact.

**Cause.** Only the first writable shard stored the keys, and a missing claim counted as a new key.

**Fix.** `RoomClaims` also stores the claim on the room's shard, before the room, so the two are lost only together. If the first shard
has lost history, it adopts such a copy. Refusing every unknown key instead would have ended creations with a key for ever.

**Cost.** A creation with a key takes one more read, and usually one more write. After a loss in the first shard, it needs every
writable shard to be available. After a restore it asks each restored shard with a copy.

**Keys of 0.3.0** had no copy. Nodes now store it during an upgrade too, and afterward `RoomClaimMigrator` copies the older keys once, at up to
500 a second. A loss of the first shard before that pass ends loses the only record of the remaining keys. On real processes, 6 of 6 keys from 0.3.0
returned their rooms after all disks of shard 0 were wiped.

**Tests.** `RoomCreationTest`.

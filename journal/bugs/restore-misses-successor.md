# After `recover`, a backup and a restore, a repeated creation made another room

**Found by** a model's review of the fixes to recovery.

**Symptom.** On real processes, all 3 keys whose rooms had been lost and replaced got a third room after the restore.

**Cause.** The key still names the lost room. `RestoredShards` saw that the backup lacks it, and did not look for a successor.

**Fix.** It follows the successors up to a room that is in the backup.

**Cost.** One more read for a key whose room the backup lacks.

**Test.** `RoomCreationTest.restoredKeyNamesTheSuccessorOfItsLostRoom`.

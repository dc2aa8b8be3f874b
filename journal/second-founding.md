# Founders with empty disks formed a second cluster

Found by a tester of membership.

**Symptom.** Published rulings gave 404.

**Cause.** A silent seed counted as having no map.

**Fix and cost.** Every seed outside the founders must report that it has no map, so a new cluster needs all its seeds.

**Test.** `PeerProbesTest`.

# Founders with empty disks formed a second cluster

Found by a tester of membership.

**Symptom.** Published rulings gave 404.

**Cause.** A silent seed counted as having no map.

**Fix and cost.** Every seed outside the founders must report that it has no map, so a new cluster needs all its seeds.

**Test.** `PeerProbesTest`, `NodeStartIT.emptyFounderFormsNoClusterWhileAnotherSeedIsUnreachable`.

**All founders drained.** A model's lead, reproduced in `DrainedFoundersIT`: with empty disks and only each other as seeds, they formed a second cluster, because no
node contacts a drained one. While no founder is in service, the control leader now sends them its heartbeats, which arrive within their founding delay of 2 s. That needs
their addresses, from its map or its seeds. Founders that it cannot reach see exactly what a new cluster's do. A model tester showed that after a change of the other nodes' seeds, and
`ControlRecoveryTest.emptiedFounders*` is expected to fail.

**Seeds without the founders.** From protocol version 5, the map keeps each founder's last address, and every control member sends the heartbeats, so that they need no leader.
They go to the address and not to the node ID: a timeout to a node ID counts as a frozen peer, and a retired machine would have been one for ever.
[What remains](../decisions/indistinguishable-origins.md) is a limit.

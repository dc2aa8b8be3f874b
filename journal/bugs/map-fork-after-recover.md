# `recover` forked the cluster map

**Found by** a model tester of membership.

**Symptom.** If the control group's survivor had missed a map change, even the one that marked it down, replacement nodes were never
registered, shard IDs were issued twice, and nodes kept different maps for ever. `status` also said that questions could not run in
recovered shards.

**Cause.** The recovered leader planned from its own log, and so issued versions again that other nodes had cached with other contents.
`status` counted a majority of the map's replicas, not of the reduced group.

**Fix.** A leader whose term is in a later epoch than its map confirms no map and plans nothing until every member has reported or is
down, and it has fetched the newest of their maps. It logs that map under the first version of the epoch, so a node that returns with a
newer old map gets a whole one. It skips 4,096 shard IDs, whose rooms get `data_may_be_lost`. Heartbeats state each group's member count.

**Cost.** No drain, and only local room placement, for about 10 s after `recover`. Map versions and shard IDs jump.

**Tests.** `ControlRecoveryTest`, `RecoverCommandIT.replacementsJoinAlthoughTheControlSurvivorMissedAMapChange`.

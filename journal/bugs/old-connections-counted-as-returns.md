# An old connection counted as a player's return

**Found by** a model tester on real processes. A slower player was the verified winner in both cases.

| Trigger | Cause | Fix |
|---|---|---|
| A proxy resets 38 players within 300 ms, and holds their joins. One promotes a standby just before it is reset too | That reply counted as a join, and one join explains one missing player | Only a new connection is a join. No fault ends within 1.5 s of its last report |
| A proxy stalls 37 players, and the primary is killed 2 s later | The replay of a stalled standby counted as its player's return, and its probe recorded no loss. So its close joined no mass loss | A replayed standby is no return, and every probe records the loss |

**Rejected.** Ignoring replies on old connections altogether. After one proxy's restart, nearly all players promote a standby, and one who has vanished would hold their room for 44 s. Such replies still count toward the nine tenths that end a fault.

**Tests.** `PresumedFaultTest`: `replyOnAStandbyDoesNotEndAMassLoss` and `stalledStandbyThatANewPrimaryInheritsIsPartOfAMassLoss`.

**Cost.** A player who vanishes in a mass loss is awaited up to 1.5 s longer. In a shard with under 10 of its players, that lasts until another of them has a new connection.

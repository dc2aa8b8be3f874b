# A slow proxy held rejoining players past their allowance

**Found by** large load tests, and shown by a model tester of timing: a node was killed, the other proxies held new connections for 20 s, and 8 of 8 faster players lost.

**Cause.** No node sees a connection that a proxy holds. The other players were heard, so the allowance ran out.

**Fix.** `RejoinMonitor` takes the missing players as the evidence. While at least 2 plus a tenth of the shard's players are missing
after a node fault, and they outnumber the joins since, they stay awaited, for up to 40 s.

**Test.** `BlockedJoinTest.playersOfAFailedNodeAreAwaitedWhileNoneCanJoin`.

**Cost.** If that many have really gone, their rooms wait 45 s instead of 8. A single missing player, or a longer delay, still looks like a departure.

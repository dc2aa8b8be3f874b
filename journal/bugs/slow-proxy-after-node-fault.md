# A slow proxy held rejoining players past their allowance

**Found by** large load tests, and shown by a model tester of timing: a node was killed, the other proxies held new connections for 20 s, and 8 of 8 faster players lost.

**Cause.** No node sees a connection that a proxy holds. The other players were heard, so the allowance ran out.

**Fix.** `RejoinMonitor` takes the missing players as the evidence. While at least 2 plus a tenth of the shard's players are missing
after a node fault, and they outnumber the joins since, they stay awaited, for up to 40 s.

**Test.** `BlockedJoinTest.playersOfAFailedNodeAreAwaitedWhileNoneCanJoin`.

**Cost.** If that many have really gone, their rooms wait 45 s instead of 8. A single missing player, or a longer delay, still looks like a departure.

## Why the other delays stay open

Until a proxy passes a connection on, no node gets a byte of it. So a player whose reconnect is delayed and one who has gone give
the nodes the same inputs, and any rule awaits both equally long. Each finite wait loses to a longer delay. Without a limit, or
without a winner at the limit, one player could void any question by pulling a cable. Only evidence that a player cannot produce
may lengthen the wait: a node's fault, [an unresponsive node](single-url-frozen-node.md#without-a-probe), or the silence of all clients.

A probe could be such evidence: a node would dial its own public URL, or ask a connected client to. It was not built. A node often cannot reach
that URL, a client could hold rooms by not complying, and neither sees a delay that hits only some connections.

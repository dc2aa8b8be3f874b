# Behind one URL, a frozen node made slow links lose

**Found by** a model tester of timing. With nginx in front of three nodes and one stopped, 5 of 60 fastest players on 900 ms links
were not ranked.

**Cause.** nginx passes every third handshake to the frozen node. A client with one endpoint kept one attempt for 4.6 s, which the
reconnect allowance does not cover.

**Fix.** Both clients dial a single endpoint again every 300 ms, until a handshake completes or 8 are in flight. That costs
nothing on a fast link, and up to 7 more handshakes for a reconnect on a slow one. The handshakes share the first one's deadline:
with their own, those queued by a browser would delay the next round. A browser runs one handshake at a time for an address, so it
gains nothing, and needs a proxy that skips a frozen node.

**Test.** `scenarios/reconnect/only-endpoint-hung-handshake.txt`, in both clients.

## Without a probe

On real processes, a balancer passed one player's connections to a frozen node for 20 s, and the faster player lost in 6 of 6 rooms. Too few
players were missing for [`RejoinMonitor`](slow-proxy-after-node-fault.md).

Shorter client timeouts cannot help: noticing the silence, one hung handshake and one join already take 9.8 s on a 900 ms link.
But the primary has evidence that no client can forge: its own connections to a frozen node time out, whereas a stopped node refuses them.
While they do, the players who were lost in a node fault stay awaited, for up to 40 s. Awaiting them that long after every node fault
was rejected, because a proxy skips a killed node at once.

**Tests.** `BlockedJoinTest.onlyMissingPlayerIsAwaitedWhileANodeIsUnresponsive`, `NettyNodeTransportTest.replacesASilentConnection`.

**Cost.** A player who goes for good just as a node freezes or is cut off holds one question until that node responds, and for at most 45 s
instead of 8.

## Firefox

A model tester saw Firefox take 8.6 s to rejoin, against an allowance of 8.2 s. The wait above covers that. Behind a round-robin
balancer without a probe, whose first reconnect reached the frozen node, the faster player won all four runs:

| Round trip | Ruling after a freeze of the primary | Of another node |
|---|---|---|
| 0 ms | 3.5 s | 3.4 s |
| 900 ms | 8.1 s | 12.7 s |

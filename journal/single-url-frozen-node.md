# Behind one URL, a frozen node made slow links lose

**Found by** a model tester of timing. With nginx in front of three nodes and one stopped, 5 of 60 fastest players on 900 ms links
were not ranked.

**Cause.** nginx passes every third handshake to the frozen node. A client with one endpoint kept one attempt for 4.6 s, which the
reconnect allowance does not cover.

**Fix.** Both clients dial a single endpoint again every 100 ms, until a handshake completes or 8 are in flight. That costs
nothing on a fast link, and up to 7 more handshakes for a reconnect on a slow one. The attempts share the first one's deadline:
with their own, those queued by a browser would delay the next round. A browser runs one handshake at a time for an address, so it
gains nothing, and needs a proxy that skips a frozen node.

**Test.** `scenarios/reconnect/only-endpoint-hung-handshake.txt`, in both clients.

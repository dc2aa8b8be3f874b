# One URL for a cluster

## The problem

Release 0.4.0 identified a node by its URL. With one `client.url` on all nodes, every endpoint list collapsed to one entry, so a
stopping node found no other endpoint, sent no `move`, and ran into its 30 s timeout. With private URLs, the clients dialed
addresses that never respond. The only sound set-up was a path prefix for each node, which few managed balancers offer.

## Identity

| Option | Verdict |
|---|---|
| A `move` without endpoints, meaning "reconnect" | Fixes the stop, but gives no placement and no zone for the standby. A 0.4.0 client would keep a single endpoint |
| A cookie or a header | A browser's WebSocket can set no header, and a cookie is shared by the main connection and the standby |
| `?node=ID` on every endpoint | Changes the URLs of every existing cluster, for nothing |
| A setting that turns the parameter on | Equal URLs without it would remain a broken default |
| **`?node=ID` on the URLs that several members share** | Chosen. 0.4.0's nodes accept the query, and its clients see distinct endpoints |

The parameter is a preference, so `welcome` names the node that was reached, and a standby states its main connection's node.
A node does not refuse a connection that asked for another one: for up to 10 s it cannot tell a balancer that ignores the parameter from
one that has just avoided a failed node.

With nine idle players, a node behind a round-robin TCP balancer now exits 0.5 s after SIGTERM.

The fallback endpoint of a shared URL has no parameter. It belongs to every member, so an endpoint lease never blocks a drain, without any change to leases.
`ReplacedNodesIT` replaces all three nodes and joins with the old endpoints. With a URL for each node, nothing can serve an address whose node
is gone, so the refusal stays. It now also covers minted tokens: reading an open room leases its endpoints for a token's default lifetime.

## Placement if the balancer ignores the parameter

A move then reaches its target once in N tries, and each node moves a player at most twice in 10 minutes. With four nodes, `RoundRobinBalancerIT` has
60% of 300 players on the primary's node within seconds, against 25% by chance. A cluster of 100 would move each player dozens of times; that is calculated, not measured. So a connection that arrives
at another node than the available one it asked for is left alone if more than five nodes are available.

## The standby's node

Another zone comes first, then another machine. Always preferring a replica would put the standbys of a room of 40,000 on
three nodes, so only players who are connected to a replica prefer the others. The choice between them is random for each player: a hash of
the room would send a large room's standbys to one node.

A standby takes only a free slot. The first design let standbys fill the node to 95% and yield to joins. That leaves 4% for
handshakes, so in a mass reconnect the node would have evicted returning players before they could send their joins.
A new connection above the eviction threshold therefore closes a standby first.

## HAProxy's paused nodes

HAProxy marks a paused node down within 2 s, but a host request that it has already passed there waits for the client's timeout of 8 s.
`on-marked-down shutdown-sessions`, on the hosts' backend only, cut the test that plays two questions during a pause from 21 s to 6.5 s.
On the players' backend it would cut off the players of a draining node.

## reuseport

The option may appear once for a port, and applies to all its servers. It is in `nginx-main.conf`, beside the other settings of the workers, so that
`nginx.conf` can still be included where another server has set the port's options. With `master_process off`, nginx opens a
socket for each configured worker and serves only one of them: the first test run hung on 31 of 32 sockets. Likewise, a paused worker
keeps its share of new connections until it resumes.

## WebSockets over HTTP/2

If HAProxy offers h2, Chromium opens every WebSocket as a stream of the page's TCP connection (RFC 8441). A stall of that connection then takes
the main connection, the standby and every reconnect. `experiments/websockets-over-http2` counts the new TCP connections in Chromium 156:

| WebSocket opened | New TCP connections |
|---|---|
| By the page, also with another query or with credentials in the URL | 0 |
| By a worker from a `blob:` or `data:` URL | 0 |
| By a sandboxed frame | 1 |

So a client can escape, presumably because Chromium partitions its connections by site. It was not adopted:

- No standard promises it, and other browsers were not tried.
- The frame's script needs an exception in the Content-Security-Policy of every page that embeds the SDK.
- Every frame would pass through `postMessage`, which is asynchronous. The close code 4005 at an unload, which shortens the room's wait, could be lost.
- The SDK's HTTP probes would still use the stalled connection.

Both shipped configurations offer only HTTP/1.1, and the manual requires that of other balancers.
`load-balancer.spec.js` stalls a player's open connections behind each, and the player wins on a 900 ms link.

## The host page

It failed over to the nodes' own URLs after a single 503. Behind a balancer with private URLs, three timeouts of 5 s would then exceed the request's 14 s.
Comparing origins, as the player clients do, would have ended failover for a page opened as `localhost`. The page now probes each URL, and uses only those that have responded.

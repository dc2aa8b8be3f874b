# The standby connection in the player clients

The policy is in [scenarios/reconnect](../../scenarios/reconnect/README.md).

## Why 0.4.0's standby could not be the default

With 6,000 players on the links of `cuvette_62k`, four rounds and three nodes, `--standby always` made 30,086 reconnections.
`fairbuzz_gateway_rebalancing_moves_total` showed the cause: in a second run, the nodes sent 23,576 moves for 29,705 reconnections.
With `--standby off` there were 50 reconnections, and the CPU time for each answer was 1.7 ms instead of 4.9 ms.
A join did not say that it was a standby, so each node saw half of its connections as misplaced, and asked them to move to
the primary's node. The client already had a connection there, so it closed the moving one and dialed another node, which did the same.
Only the limit of two moves for each player and node ended the loop. The generator also counted each of the 6,079 first standby dials as a reconnection.

## Standbys filled a proxy

With 0.4.0's standby, `single_url_frozen_node_loses_answer` lost an answer in 1 of 4 runs. The first version of this one did so in 4 of 7.
In it, 120 players use one nginx with the default of 512 `worker_connections`, and a node freezes. Each connection takes two slots, so standbys raise the
use from 240 to 480. The loser was on a 900 ms link and had no standby yet, after two `same_node` refusals. All its handshakes in 46 s
failed, and nginx logged `512 worker_connections are not enough`. The other players had taken the last slots with new standbys, while their
connections to the frozen node still held theirs: a WebSocket's close waits up to 30 s for a reply.

So a session now dials a standby only while it has one other connection, and not within 30 s of closing a silent one. A slow link also makes no
parallel attempts while its promotion is pending. With both changes, 12 of 12 runs passed, and nginx logged no alert. They were not measured separately.
The price is that these players have no standby in the next question after a node froze.
A killed node resets its connections, so it does not cause that delay.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where the role lives | A flag on the pool's connections; a separate `Standby` that hands its connection to the pool | Separate. Every rule of the pool would have needed an exception for the flag |
| When a promoted connection is healthy | At once; at its next frame; at a new `welcome` | The welcome. Both connections often fail together, and trusting the standby would delay the first dial by 2 s. A hedge's ping may have been in flight, and states an interval of 20 s |
| Whether to dial beside a promotion | Always; never; on slow links | On slow links, where the reconnect allowance has no slack. A fast link waits 1 s, so a killed node causes no burst of handshakes |
| When to dial the next standby | At once; after the question; within 2 to 10 s | 2 to 10 s. A lost node of three takes a connection from two thirds of the players, and a ruling would start all their dials together. After a handoff from which the main connection recovers it is 0.2 to 1 s, because a player who vanishes without a standby gets the long timeout |
| A standby closed with 4001 | End the session; retry | Retry. A token may expire between the two joins, and a ban also closes the main connection |
| Private node URLs behind a load balancer | Probe each; compare origins | Compare origins, which costs no request. Dialing the balancer at once in all cases would be wrong where the nodes share its address, because a browser queues handshakes behind a hung one |

A shared scenario found one mistake before any process ran: after a handoff in which the old main connection recovered,
the next standby was dialed at once, since no new welcome had restarted the delay.
The first version also dialed an unannounced balancer *before* the announced URLs. A browser test with a silent proxy and reachable
nodes showed that this delays the reconnect by 1 s, so the balancer is now dialed beside the first of them.

## Dials while the service is only slow

A client that had noticed an overdue frame dialed every endpoint, even if the frame arrived a moment later. On one generator of a busy machine, 118 of 151 dials after
an overdue frame were made beside a connection that had resumed. Clients now suspend their dials while one has.

That does not end the dial storms of a saturated cluster. With 18,000 players on about a quarter of a core over loopback, overdue frames and replies caused fewer than 100 dials,
because backpressure delayed the prompts instead. On separate machines, the backlog may sit below the sockets, where a node cannot see it. That is not reproduced yet.

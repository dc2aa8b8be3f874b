# The shape of the gateway, the primary and the log

These choices were made by reasoning about failure cases, before any measurement. Entries with figures are separate.

## A gateway knows connections, not players

The starting design lets a gateway keep a player's timing across reconnects, and separately handles a reconnect to
another gateway. That is two paths for one event, and the limit of three connections for each session cannot be
enforced by any single gateway. So each connection is its own attachment, and only the primary combines them.

The cost: a reconnect to the same gateway is bounded by the question's age, not by the original write time, and starts
with an empty delay estimate. A rejoin raises the allowance to the cap anyway. The bucket behind `unexplained_delay`
lives on the primary, where neither a reconnect nor a reload refills it.

## One replay mechanism

Considered: acknowledgements and retransmission between gateway and primary, with a separate state transfer on
failover. Chosen: numbered batches, where any gap starts a full replay. The rare path and the common path are then the
same code, and a full queue may simply drop a packet.

## Deciding ahead of the log

A room's last answer and its ruling should share one entry, so the primary must rank uncommitted answers.

| Option | Why not |
|---|---|
| Decide on committed state only | A second commit for every ruling |
| A speculative copy of the whole shard | Twice the seats on the heap, and an overlay over the store |
| **A speculative copy of each open question** | Chosen. The same `Question` class serves both copies |

Host commands are not decided ahead at all. They are proposed unchecked, and the state machine's verdict is the reply.
The commit then doubles as the proof of leadership that a 404 or 409 needs.

## The log does not record gateways

A new primary treats every seat as orphaned until a gateway replays it. One case breaks that: a player with a dead
connection on a surviving gateway and a live one on the lost node. The replay of the dead connection would end the
grace, and its deadline would make the player late. Keeping the grace for every replayed player would instead make each
room with a vanished player wait 6.5 s after a failover. So a seat has one more durable bit, `hedged`, and only those
seats keep their grace. `FailoverTest` has the case.

## A gateway cut off from its clients

Silent sockets alone cannot tell a dead network interface from players who vanished, because a healthy idle connection
is silent too. When at least 4 connections have an unanswered ping and hardly any other is active, the gateways probe
idle connections. If those stay silent for 1 s, the process counts as isolated and expires nobody. The window is longer
than a 900 ms handoff, so a mass handoff does not trigger it. With fewer than 4 connections on a node the two cases
stay indistinguishable. [simulation.md](simulation.md) records where this first rule failed; 2 connections now suffice.

## Lost time as a sum

The first rule was a flag: if the shard had any interruption since the question opened, a rejoining player started afresh.
The promise check caught it by chance, on a machine that probably stalled: a 5 µs report, 4 s after the prompt, got a receipt. A
300 ms SIGSTOP of the primary, or a leader change, reproduced that every time. The flag was also too weak under overload,
because it gave one fixed grace however long joins were refused.

Now `OutageClock` sums the lost time, and `ChargedTime` subtracts it. The credit is doubled, up to 2 s more, because a client
notices the end of an outage only at its next attempt. On 10,000 simulation seeds no honest answer was lost outside the
documented exemptions, and 42 within them, against about 47 to 51 in 10,000 seeds before.

An independent review then found three ways to gain time without any fault, or from an ordinary leader change:

| Method | Gain | Fix |
|---|---|---|
| Two silent connections of one player on an otherwise empty node | A full reset, repeatable | An isolation needs two players, and counts at most 10 times for a question |
| 1,823 joins in 8 s, each credited with its own latency | 4.2 s | Only three ended connections lower the charge |
| A second connection during a leader change | A full reset | The replay's prompt age is kept, less 5 s |

The first version extended every reconnect wait until the shard had been undisturbed for 5 s. With a fault every 10 s, rooms
with 1 s windows then took up to 80 s, waiting for connected players. A player with a live connection now gets no extension.

A client notices its gateway's crash at once, and the primary only after 0.5 s. The promise check lost three answers in that gap,
in a room with a 1 s `max_link_delay_ms`. The primary now applies this credit when it judges the answer.

Considered and rejected: treating a node as congested when a large share of its connections is overdue. Dead connections
after a mass handoff look the same, and delay beyond `max_link_delay_ms` in the network is refused by the protocol anyway.

## Snapshots

Considered: one durable database with an applied index. That needs its own crash consistency and a separate way to
ship it. Chosen: the working database is disposable, and a snapshot is a hard-linked checkpoint. A checkpoint flushes
and fsyncs, which must not happen on the shard's thread, but a fuzzy checkpoint breaks replay. So writes go to an
in-memory overlay while another thread takes the checkpoint.

## Backups

A backup pages through the store in key order, without a snapshot. Key prefixes are ordered so that a value refers only
to later keys, which makes any such scan self-contained. A restore goes through the new cluster's log, and so needs no
special bootstrap of a Raft group.

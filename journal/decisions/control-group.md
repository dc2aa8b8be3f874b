# Control group and placement

## Problem

Up to 1,000 nodes must join, fail and leave without edited member lists, and no round may wait for that machinery.

## Decisions

The alternatives in this table were reasoned about, not built.

| Choice | Alternative | Why |
|---|---|---|
| Each node sends heartbeats to the control leader, and the reply carries the map changes that it lacks | Gossip membership; a push from the leader | One exchange gives liveness, status and distribution. Only committed changes leave the group, so any node can answer it, and a node with an empty disk recovers without a control quorum |
| One shard for each node | Many small shards | A Raft entry costs the same CPU whatever its size, so fewer groups batch better. Growth adds shards |
| The log holds map differences that a pure planner computes | Commands that each replica evaluates | The planner may use randomness and heartbeats, and is tested without I/O |
| A shard's leader changes its own Raft membership to match the map | The control leader drives each step | No step is lost in a control failover. It acts only on a map that the control leader has just confirmed, because an older one would undo a move |
| A replica is deleted only after its replacement has recovered, and only on a confirmed map | Deletion when the cached map omits it | A stale map must never delete data |
| Random ties in placement | A ring | A lost node's rebuild spreads over many nodes |

## Draining stranded players

The first drain refused joins with close code 4002. The test that grows 3 nodes to 12 and drains 6 at once then failed
with 3,752 violations and 55 refused eligible answers. Some players' three endpoints were all draining, and a client
learns new endpoints only from a `welcome`.

Two changes went in together, so their separate gains are unknown. A draining node accepts joins, and repeats the
`welcome` before it redirects. Every endpoint list ends with the control members or a configured load balancer, for
tokens that outlive their nodes. The unchanged test then passed, and reconnections in the affected load fell from 18,276
to 2,351.

## The control leader under load

Before the first large run, three costs were cut by estimate: heartbeats slow to 500 a second in total, each change is
compressed once for all nodes, and a node stores the map only when its own groups change. Idle, 1,000 nodes then cost
the leader 21% of a core.

That was not enough with 250,000 players, when the leader shared two cores with seven other nodes:

- Nodes lost the leader 5,900 times. Each loss opened TLS connections to all control members.
- 374 times a live node was marked down.
- The leader's clock counted ticks, to ignore its own pauses. Its ticks ran late, so a rebuild that was due after 60 s
  began after 5 minutes.

Now a node retries the last leader once before it searches, and waits a random time that grows with the cluster. The
leader waits 6 times longer when many nodes are overdue together. Its clock counts real time, but at most two heartbeat
intervals for each tick. In the next run, status samples 8 s apart showed no false `down` during the rounds and 10 while
all players left, and the lost machine's 24 shards were whole again after 85 s. That run also had more load machines and
a quieter network, so the gain of these changes alone is not known.

## Control members as fallback endpoints

An issued endpoint list does not change, so its last entries must outlast the room's nodes. `MembershipUnderLoadIT` drains 6 of
12 nodes, one of them a control member, while players join with earlier tokens.

| Control members in a list | Consequence |
|---|---|
| All (0.2.0) | Once clients dialed every endpoint, a restart of 100 nodes sent each player to the same five, and exhausted the generator's sockets |
| One | The test failed intermittently: a list can consist of drained nodes only, and its player never joins |
| A majority | Passes that test with one entry fewer, but weakens 0.2.0's behavior for the usual group of three |
| Three, in rotation | Chosen: all of three, and a majority of five |

# Batch openings and long polls during a burst

## Problem

In `cuvette_backend_250k`, the host opens questions in batches and long-polls every room, both through any node. One run on
64 two-core machines used 845 ms of CPU in a burst, against 482 with direct openings and no polls. The p99 service lag was
301 ms against 84, and the p99 prompt lag 445 against 184. That run's metrics and the code showed three causes:

1. One node received 121 of the 256 batches, because every Java `HostClient` began its rotation at the same URL. The median
   batch took 322 ms.
2. Polls used the bulk connections, which open on demand. One node had none before the rounds and 97 after them, and its
   priority connections grew from 78 to 98. Each is a mutual TLS handshake.
3. Each poll ran a ReadIndex and a store read before it waited, and another read afterward, on five kinds of thread.

## Decision

- The client starts its rotation at a random node.
- `PeerPreconnector` keeps a priority connection to every live node, except in
  [large clusters](large-clusters.md#release-030). Up to 8 small polls for each peer use it; that limit
  keeps a flood of replies from delaying Raft. Their frames are written by the calling thread.
- A primary that holds the question open registers the poll without a ReadIndex. When it applies an entry that it appended
  after the poll arrived, every earlier commit is applied too, so it replies from memory. Any other poll gets a ReadIndex
  when it ends. Merely leading would not suffice: a paused primary could apply an old ruling after its successor had
  deleted the room.
- A page of up to 128 entries is encoded without a worker, and a batch of up to 8 rooms is proposed without the shard thread.
- A keepalive waits for half the silence timeout, so most polls need none. The cost: a pause of 1.5 s, not 2.5 s, can now
  close a connection that carries no responses.
- The warm-up opens in batches and long-polls.

## Result

`bench/revisions.py` with 16 servers on 22 cores, 8 workers on 10 others, 32,000 players in 512 rooms and 3 rounds; three
alternating runs, all with a passing history. The changes were measured together, so the last column is an attribution by
thread, not a separate experiment. The later build also defers a follower's entries for 2.5 s instead of 2.

| Burst CPU of one server, ms | 472a6f8 | 941dda2 | Change |
|---|---|---|---|
| Total | 567, 525, 557 | 419, 392, 421 | |
| Both transport threads | 112, 99, 109 | 52, 48, 51 | Connections, direct writes, keepalives |
| Compiler | 45, 41, 47 | 24, 22, 19 | Warm-up |
| Shard | 27, 23, 27 | 10, 11, 14 | Fewer hand-offs, longer deferral |
| Store reads | 13, 11, 12 | under 3 | Reply from memory |
| ReadIndex | 7, 7, 6 | under 3 | Proof by commit |
| API worker | 6, 6, 7 | under 3 | Inline encoding |
| All wake-ups (a count) | 2,625, 2,686, 2,641 | 2,115, 2,161, 2,124 | |

The p99 service lag of a round was 23 to 26 ms in both builds. The servers were not saturated and the generator was, so these
runs say nothing about lag on 64 machines. Nor can a median server show the gain of the random start.

## Not built

- Clients that send a room's requests to its primary would save the remaining forwarding, but not behind a load balancer,
  which the workload models.
- An index of polls by room: a shard has about 62 polls.
- One timer for each poll instead of two or three: their thread uses 4 ms.

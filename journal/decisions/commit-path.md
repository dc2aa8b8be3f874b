# The commit path

## Problem

A Java server that only commits each answer on 2 of 3 disks (`bench/floor`) needs about 250 ms of CPU in a burst of 3,906
players. Release 0.2.0 needed 745 to 790 ms, of which 370 were spent between the gateway and the disks: 170 in the replicas'
threads, 118 in the node transport and 80 in Raft and the log. Half the players cost three quarters as much, so most of it is
paid for each wake-up and message. After a sleep the caches are cold, and one node message costs 100 to 190 µs on each side.

## Prototypes

Each alone, on loopback, in ms saved of the 278 that these threads used in a burst's first second.

| Change | Saved | Outcome |
|---|---|---|
| Followers apply later | 50 | Kept, with 2.5 s and 8 MiB in place of 1 s and 1 MiB. It replaces the throttle that parked followers |
| The primary archives 600 ms later | -7 | That only moved the work within the burst. It now waits as long as the followers |
| Bind and encode an answer once | 2 to 12 | Kept, and extended below |
| Wake the shard's thread once in 5 ms | 10 to 25 | Replaced: it added up to 5 ms to each ruling |
| Routine Raft messages on the transport's thread | 10 to 18 | Kept. It only tries the node's lock, and otherwise queues |
| Write frames on the sending thread | 6 to 12 | Kept, and extended to gateways' packets and keepalives |
| Entries 20 ms apart in place of 10 | 22 to 32 | Kept, with 30 ms |
| Batch the second follower; three heartbeats in a timeout; shared read buffers; compile after 4 calls | Within the noise | Kept. The first lost its timer thread |

## Who runs the primary

We considered giving each primary to one event loop. That needs sockets to move between loops at their join, leaves a large
room with one core for its fan-out, and puts snapshots and store reads on a thread that must not block.

`ShardExecutor` instead lets the caller run the primary whenever it is idle. A gateway's loop judges its answers, appends the
entry and writes it to a follower. Raft's apply thread publishes the ruling. While a loop ticks anyway, it also runs the
primary's timers. Joins, queries, the steps of a large room and anything that finds the executor busy go to the shard's own
thread, and no caller waits for another. Two store accesses remain on callers: a late answer reads its ruling, and the
retention timer scans. A disk that hangs there looks like a paused node.

| One run each, 3,906 players on one core, ms / wake-ups | Before | After |
|---|---|---|
| Shard's thread | 142 / 635 | 29 / 116 |
| Gateway and apply threads | 261 / 1,051 | 357 / 1,252 |
| Raft's timers and pool | 10 / 132 | 1 / 31 |

That is 26 ms less in these threads, but the whole process showed no gain (534 and 545 ms): the generator was overloaded, and
only the second run was profiled. We had expected more. The work itself, about 15 cache misses for an answer, only changed threads.

## Smaller changes, not measured alone

- A question keeps the judged answer as an object, beside flat columns for the ranking. Only the log entry encodes it. The
  price is about 170 bytes for each answer until it is archived.
- A follower sends its clock once in 4 s, and a connection acknowledges one-way traffic once in 1.5 s; both were 0.5 s.
- A host that retried an opening every 50 ms caused an entry each time: over half of all entries in one overloaded run. Such
  a refusal, and a departure, now wait for the next entry.
- The warm-up ran protocol version 2, and had no departure or rejoin during a question. Round 1 spent 44 ms compiling.

## What batching cost a lightly loaded shard

Entries 30 ms apart raised its p99 lag from 12 to 31 ms, so the interval now grows from 10 to 30 ms with the seats. And when both
other nodes were lost just after a ruling, the batched follower lacked it in 5 of 6 trials. Below 1,000 seats, both followers now get
each entry at once, and 0 of 6 trials lost a ruling.

## Not built

- **One liveness message for each pair of nodes.** Among 64 nodes, a pair rarely shares two groups. Most of the idle messages
  belonged to remote streams, which nearly vanish now that a client redials its own node first and the balancer moves players
  back. Raft's heartbeats remain, at about 14 ms in 2 s.
- **Reading node messages without Netty's pipeline** would save about a quarter of the transport's 48 ms, by its profile.
- **A cache of recent log entries** for the batched follower hid the disk from the corruption tests, for an estimated 2 ms.
- **Larger inlining limits for C1** gave 179 and 183 ms against 174.
- **Collecting answers for 150 ms** in place of 100 would save one entry in a round, and delay every lone receipt.

## Steps on 64 machines

Each row is another cluster, so compare the ratios to the floor beside it. The last three rows are medians of three runs; the others are single runs.

| Version | Burst CPU, ms | Idle CPU, ms | Service lag p99, ms | Prompt lag p99, ms |
|---|---|---|---|---|
| 0.2.0 | 745 (3.04) | 223 (2.56) | 141 (2.34) | 204 (1.90) |
| Prototypes, callers run the primary, placement by players; the same cluster | 482 (1.97) | 129 (1.48) | 84 (1.40) | 184 (1.71) |
| The same with one event loop | 470 (1.92) | 122 (1.40) | 97 (1.61) | 193 (1.80) |
| [G1](collector.md) | 455 (1.80) | 114 (1.28) | 86 (1.15) | 172 (1.17) |
| e375200 | 438 (1.67) | 111 (1.11) | 98 (1.29) | 168 (1.23) |
| fd4db5e, which calls the TLS library directly | 462 (1.68) | 116 (1.13) | 124 (1.83) | 193 (1.48) |
| 4b25134, with 96 generators of three cores | 448 (1.68) | 112 (1.12) | 113 (1.01) | 173 (1.24) |

The series of e375200 and fd4db5e each missed one target. In the first, TLS had 1.57 times the plaintext lag, with one machine losing half
its CPU time to the hypervisor, and 2.6% of honest winners were flagged. In the second, TLS had 0.97 times the lag, and 3.1% were
flagged. A killed node's rooms waited 2.4 and 1.2 s at the median. The generator improved too: with the older one, 0.2.0 had
[far worse figures](separate-machines.md) than in this table.

The series of 4b25134 met every required figure, with 2.1% flagged and TLS at 1.39 times the lag. Its 1.01 is no gain of ours: the
floor's p99 rose from 68 to 111 ms, while its generators lagged by 16 to 24 ms. The fall in flags is probably due to the
[generators](measurement.md#flags-from-stalled-generators) too.

## Gaps between a node's prompts

A node's prompts arrived in groups, with gaps of up to 40 ms. We changed two delays that fit those gaps.

- The first few openings of a burst used up the paced entries, and the rest waited 30 ms. Openings now share entries that are
  4 ms apart. On three groups of 4 servers, in rotation, this showed no gain: the longest gap had a median of 10 ms before and
  after, and stalled VMs spread the p99 prompt lag from 104 to 666 ms. We kept it, because a unit test shows the wait.
- The second follower got an entry after 25 ms without a commit, and now gets it after 12 ms. We did not measure that alone. With
  both changes the log's thread wakes 416 times in a burst, against 374, and the CPU ratio is unchanged.

Pre-touching the heap gave 432, 488 and 447 ms of burst CPU against 500, 488 and 492 on the same groups; by the profile, page faults are
1.4%. It would lengthen each pause that grows the heap, so we left it off.

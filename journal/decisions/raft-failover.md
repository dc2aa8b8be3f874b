# Failover time, spurious elections and idle cost

## Problem

With SOFAJRaft's own timers the prototype had to choose: a 400 ms election timeout gave a spurious election under load,
and 700 ms took 1.1 s to fail over. Its timer fires periodically and only then checks the leader's silence, so detection
takes between one and two timeouts.

## Changes

- The election timer fires when the silence reaches the timeout, plus 10 to 150 ms of jitter.
- A broken connection to the leader triggers a probe. If that is refused, the follower treats the timeout as expired.
  Pre-vote still needs a majority to agree, so one follower's wrong guess costs nothing.
- A split vote is retried after 150 to 300 ms, doubling up to 2.4 to 4.8 s, so that a slow disk can still finish one.
- Timers that are due within 250 ms after a local pause wait until the sockets have been read.
- A leader steps down only after two timeouts without a quorum. No read relies on a lease.

With a 750 ms timeout, `bench/replication/measure_failover.py` gave these times to a new leader's first commit, on
an idle 3-node cluster on a 32-core VM whose load average from other work was 50 to 260:

| Fault, 9 times each | Elections | Median ms | Maximum ms |
|---|---|---|---|
| SIGSTOP for 200 ms, and for 500 ms | 0 | | |
| SIGSTOP for 2 s: the timer alone | 12 | 781 | 868 |
| SIGKILL: the probe | 12 | 144 | 207 |

The last three changes were not measured by themselves.

## Idle cost

The first version polled the election timer every 50 to 200 ms, and every group kept its own heartbeat phase. An idle
wake-up costs about 100 us on these VMs, which we had underestimated. The figures are for the Java threads of one process
with six replicas in `bench/replication/run`, as the median and range of six VMs:

| Variant | Percent of a core |
|---|---|
| Polling timers | 4.8 (3.1-5.9) |
| Heartbeats handled on the transport thread; not kept, see [raft-latency.md](raft-latency.md) | 4.1 (3.2-4.7) |
| That, plus the exact election timer and heartbeats rounded to a common 150 ms grid | 2.0 (1.7-3.9) |

In a real node with four replicas, the Raft and transport threads then used 1.7 to 1.8%. Suspending the heartbeats of
idle groups would remove most of that, but a silent leader would then be noticed only when a question opens.

Whole nodes still missed the target of 3%. Five idle nodes of each variant ran side by side on a busy 32-core VM, sized
for two cores, and were measured for 90 s from 200 s after their start. Each column is one run, in percent of a core:

| Variant | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| ce86376 | 2.52 | 3.27 | 2.65 | 2.62 | 2.69 |
| No keepalive after a response, and the pause detector on the heartbeats' timer | 2.43 | 3.00 | 2.44 | | |
| **That, and four heartbeats for each timeout instead of five** | | | 2.14 | 2.26 | 2.22 |

By thread, the keepalives saved 0.1 to 0.2 and the pause detector 0.1. Nodes used 286 to 348 MB, the committed heap
included. What remains is the transport thread (0.6), the Raft threads (0.6) and ZGC's director (0.4), whose rate is fixed.

A leader may now pause for 572 ms without an election, not 610 ms. `measure_failover.py` on the first and last variant,
side by side, showed no election for pauses of 200 and 500 ms in either. The medians were 745 and 766 ms for a silent
leader (maximum 841 and 1,048 ms), and 256 and 206 ms for a killed one (530 and 565 ms).

## Figures of release 0.1.0

| Event | Time until a new leader has committed: median, maximum |
|---|---|
| The leader's process dies, so its port refuses connections | 206 ms, 565 ms |
| The leader goes silent: a lost machine, a partition or a long pause | 766 ms, 1,048 ms |
| The leader pauses for 200 ms or 500 ms | No election |

Measured with `bench/replication/measure_failover.py DIR` on an idle `fairbuzz cluster start --data-dir DIR`, with
9 kills and 9 pauses of each length, on a busy 32-core AMD EPYC VM. A silent leader is replaced after
`cluster.election_timeout_ms`, 750 by default.

The time from a room's last answer until a player has the ruling, link delay included, for a fault in the middle of the
burst of answers. The median is over rooms, and the maximum over players.

| Fault of the primary | Its rooms: median, maximum | Rooms that do not use the node |
|---|---|---|
| None | 58 to 60 ms, 111 ms | The same |
| Paused for 200 ms | 85 ms, 150 ms | 58 ms, 106 ms |
| Killed, three times | 115 to 283 ms, 349 ms | 58 to 62 ms, 117 ms |
| Cut off | 729 ms, 799 ms | 59 ms, 105 ms |
| Paused for 8 s | 675 ms, 751 ms | 58 ms, 103 ms |

The figures are from one run with 6,000 players on a 32-core AMD EPYC VM, and are in its `rooms.csv`:

```sh
bin/fairbuzz load --workload workloads/failover_cost.json --nodes 6 --server-cpus 0-17 --output DIR
```

Two cases cost much more. These figures are from the random fault runs, with 3 or 5 nodes on 6 cores:

| Case | Slowest room |
|---|---|
| A player vanishes just before a failover, and so cannot be told from one who is reconnecting | Usually 7 to 12 s: the whole grace |
| All nodes restart, and 5,000 players rejoin | 13 to 27 s with a vanished player, including up to 6 s of downtime. The median room waits 6 to 10 s |

After a restart of three two-core nodes, all client ports were open in 3.0 s, or in 2.3 s with a class archive (medians of
five runs of `measure_restart.py`).

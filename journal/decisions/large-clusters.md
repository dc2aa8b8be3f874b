# Large clusters: start-up, idle cost and failed runs

Unless stated otherwise, the machines had 2 virtual cores, and their traffic passed through a user-space tunnel on those
cores. Machines differed in speed by up to a factor of 2, and each figure is one run.

## Many nodes on a small machine

Ten nodes on each of five machines, one variant for each machine, all with `-Xmx256m`, measured 2 minutes after the start:

| JVM | Ports open after | Idle CPU of a node | Resident size |
|---|---|---|---|
| ZGC, both compilers | 35 s | 4.9% | 248 MB |
| Serial, both compilers | 33 s | 4.4% | 185 MB |
| ZGC, C1 only | 24 s | 4.2% | 210 MB |
| Serial, C1 only | 19 s | 3.2% | 155 MB |
| The same with compact headers and 2 malloc arenas | 16 s | 2.9% | 154 MB |

With 12,500 players that mixed cluster had over 200 elections. Eight nodes a machine with Serial, C1 and a 1,500 ms
election timeout had 3 extra elections with 10,000 players. That became the dense profile, which idles at 1.6%.

The defaults miss the idle target of 3%: ten nodes used 2.5% to 4.3%. On one of them the transport thread took 1.4%, the
Raft threads 0.9%, and ZGC's director thread, which wakes 100 times a second, 0.65%. Slower Raft heartbeats or another
collector would close the gap, at the price of failover time or pauses. [raft-failover.md](raft-failover.md) has a later
gain of 17%.

## A wrong guess about memory

We took the resident size for a node's memory. ZGC commits its initial heap, 1/64 of the machine's memory, as shared
memory that is not resident until touched. So 100 nodes of "280 MB" exhausted a 125 GB machine. Nodes now start with
`-Xms64m`, and the local launcher divides a quarter of the memory among them.

After that, 100 nodes formed in 43 s on one 32-core machine and idled at 7.4% each. Other jobs shared that machine (load
average over 100), so the load on them was inconclusive: with 10,000 players there was no violation, but one answer was
refused after the generator itself had delayed it.

## 1,000 nodes on 125 machines

| Run | Players for each load machine | Result |
|---|---|---|
| 179,000 players, no fault | 11,900 | 3 of 15 workers failed, with 328 refused eligible answers and 3 wrong winners. All sampled cases were in the last of 10 rounds |
| 250,000 players, one machine frozen | 16,700 | In the 10 of 15 workers that finished: 1,019 refused eligible answers, 15 wrong winners, 21 missing deliveries |
| 250,000 players, 6 rounds, one machine frozen | 3,000 | Passed |

The refusals were `late` and `excessive_delay`. In the sampled cases the reply came 2 to 18 s after the answer was
written, and most players had reconnected several times. In the second run every load machine's tunnel dropped packets
(35,000 to 280,000 each), and 9 workers ran out of file descriptors while hedging. So the likely cause is a real delay
beyond the allowance on the players' side, which the checker cannot see because it was not injected. We did not read the
server's evidence for those answers, and the third run also had newer code, so a server fault is not excluded.

The second run reported 4,352 lost rulings as well. The sampled ones were read timeouts: the host client retried on the
next URL in its list, the next seven were on the same frozen machine, and the checker gives up after one failed read.
The client now steps a third of the list ahead (the third run used a random step). Its 1,522 protocol errors were close code 4001 in the sampled cases, probably
from a worker that outlived the cluster and reached its successor, which had other keys.

## One million players on 128 machines

All joined in 40 s. The first burst took the server that we sampled to under 5% idle, with up to 23% of its CPU stolen.
The 84 load machines, with 11,900 players each, lagged by 11.6 s at p99. Hedging then made 53 million reconnections, and
the system did not settle within the 5 rounds. All 80,000 rulings were made and none was changed or lost, but 1.06 million
of 3.73 million answers were refused, all but 10 after the generator had delayed them, and 135,653 deliveries were
missing. The p99 service lag was 115 s, against 3.3 s for 250,000 players on 32 machines.

The run says little about the service alone. A valid one needs about 3,000 players for each load machine. It does show
that reconnections sustain an overload once it has begun.

After the changes in [overload.md](overload.md), we played the same density at 1/21 of the size: 46,875 players on 6
servers, for 5 rounds.

| Load machines | History | Service lag p50 / p99, ms |
|---|---|---|
| 4 | Inconclusive: 4 answers refused after generator lag | 294 / 1,147 |
| 5, with backdated prompts and a newer server | Passed | 164 / 1,027 |

The 244 machines for the full size could not be started, so the million-player run was not repeated.

## 100 nodes on one machine, checked

With 50,000 players and 5 rounds, the nodes' threads delayed the 7 workers by 0.9 s at p99, and 2 answers were refused
after that lag. With the nodes at nice value 10 the lag was 0.25 s, and the run passed.

## Scale measured up to release 0.1.0

Each figure is one run on virtual machines whose network runs through a user-space tunnel on their own cores, and whose
speed differs by up to a factor of 2. CPU is a share of one core, from `/proc`. Memory includes the committed heap.

| Idle cluster | Machines | Node CPU, median | Node memory | Control leader: CPU, connections |
|---|---|---|---|---|
| 10 nodes, defaults | 5 with 2 cores | 3.5% | 285 MB | 4.0%, 13 |
| 100 nodes, dense profile | 6 with 8 cores | 1.4% to 2.6% by machine | 155 MB | 8.6%, 86 |
| 1,000 nodes, dense profile | 125 with 2 cores | 1.6% | 157 MB | 21%, 1,003 |

Any other idle node has about 5 connections at each size. Its thread count does not grow either: 48 in the dense profile.

That table and the 1,000-node runs below are from an earlier version. Side by side on a 32-core AMD EPYC VM, 5 default
nodes sized for 2 cores now idle at 2.1% to 2.3% of a core each, 17% less than that version, and use 302 to 348 MB.

| Run | Result |
|---|---|
| Start of the 1,000 nodes | All ready after 57 s |
| 250,000 players in 4,000 rooms on them, 6 rounds, 84 [load workers](../../docs/load-testing.md); one machine's 8 nodes frozen in round 2 | No violation, wrong winner or refused eligible answer. Full replication 85 s after the loss. Service lag p50 / p99 was 416 / 2,544 ms, with an invalid generator lag (p99 27 ms) |
| 1,000,000 players on 128 two-core machines | **Not achieved.** The only attempt, on an earlier version, saturated servers and workers, and 28% of answers were refused |
| The same density on 6 machines: 46,875 players, 5 rounds | Passed. Service lag p50 / p99 was 164 / 1,027 ms, with an invalid generator lag (p99 524 ms) |
| `load --nodes 100` on one shared 32-core machine, over loopback: 50,000 players, 5 rounds | Ready after 27 s. Passed, with 226 MB resident for each node. Service lag p50 / p99 was 215 / 932 ms, with an invalid generator lag (p99 250 ms) |

A rebuild copied 458 MiB at 30 MiB/s to one of 4 two-core nodes on that VM, while 9,000 players answered every 2 s
(`bench/replication/measure_rebuild.py`). The median round's p99 service lag was 32 and 31 ms during the copy, and
34 and 26 ms without it, in the two valid runs. With other jobs on the same cores, the copy added 17 to 26 ms.

## Release 0.3.0

Commit 4943657, with one four-core generator for each server. Each row is one run, and passed the history check. Times are
in ms; CPU is the median server's in the 2 s of a burst.

| Players, servers | System | Service lag p50 / p99 | Prompt lag p99 | Ruling wait p99 | CPU | Generator lag p99 |
|---|---|---|---|---|---|---|
| 250,000, 32 | Fairbuzz | 72 / 600 | 403 | 2,077 | 776 | 7 |
| | Fairbuzz | 88 / 637 | 302 | 2,128 | 713 | 9 |
| | `bench/floor` | 20 / 328 | 229 | 3,039 | 420 | 8 |
| 1,000,000, 128 | Fairbuzz, 5 rounds | 108 / 991 | 546 | 3,580 | 702 | 11 |
| | C, 3 rounds | 11 / 750 | 325 | 3,015 | 325 | 12 |

Release 0.2.0 had 180 / 1,338 and a prompt lag of 2,900 with a million players. **The target of 500 ms is missed, by C
too.** The hypervisor stole 570 ms of the median server's burst, and up to 1,870 ms; the node's threads waited four times as
long as they ran. We did not try more servers. The p99 ruling wait rose from 2.4 s in round 1 to 6.7 s in round 5; see below.

C has no figure on 32 servers. All three runs exceeded our timeout of 152 s, which also canceled the remaining repeats. In
the one that we read, a single worker had not finished its rounds.

**1,000 nodes did not become ready in 120 s.** A machine was lost during the run, and we first blamed that. But the logs
showed 80,000 failed connections before the loss: `PeerPreconnector` was opening a full mesh, 64 outgoing TLS handshakes
a second on each machine. One slow machine's node could not form its shards, and every node waits for every new shard.
Nodes now connect in advance only if that takes at most 256 connections from their host. With that, 1,008 nodes on 63 four-core
machines passed; [the manual](../../docs/performance.md) has the figures.

The same mesh took the partition proxies of 100 local nodes to the limit of 20,000 open files. They now run in child
processes of at most about 10,000 sockets. With the nodes on 8 cores, that run then reached its full restart, which
outlasted the remaining rounds, so its history was not checked.

## The ruling wait with a million players

Its p99 rose from 2.4 to 6.7 s over five rounds, so we suspected a feedback loop. We found none.

| Round | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| A room's wait at p97, s | 1.3 | 1.1 | 1.2 | 1.2 | 1.2 |
| At p99.9, s | 12.0 | 10.6 | 10.1 | 12.2 | 10.3 |
| Rooms of 16,000 that were ruled after over 4.5 s | 75 | 61 | 84 | 120 | 107 |
| Primaries of 128 with two such rooms | 13 | 8 | 13 | 16 | 18 |

The waits form two groups, and the p99 lies in the gap between them. Of the 447 slow rooms, 440 had a vanished player. Their
primaries' machines lost about 870 ms of a burst to the hypervisor, and the others 560 ms. The balancer was also moving
players, so rooms may have spanned more nodes in later rounds; the outputs cannot show that.

We reproduced it with one node and 7,812 players, for 8 rounds. The wait of the 8 slowest rooms of 125, in s:

| Condition | Rounds 1 and 2 | Round 3 | Round 7 | Round 8 |
|---|---|---|---|---|
| The generator is stopped for 0.7 s in rounds 3 to 7 | 0.5 to 1.2 | 9.3 to 10.4 | 0.5 to 10.2 | 2.9 to 3.0 |
| The node instead | 0.5 to 1.2 | 2.9 to 5.3 | 0.5 to 5.7 | 0.9 to 1.0 |

Nothing accumulates. A stall outside the node is a mass silence, whose members keep their reconnect allowance, and a vanished
player looks like one of them. That stall is also learned as link delay, up to `max_link_delay_ms`; the node's own pause is not.
With three busy processes on the node's core and no stop, the p99 was 1.2 s.

Not built: ending the allowance once nearly all members have resumed on their old connections. It would shorten these
waits, but could refuse a player on a slow link whose retransmission is still due.

## Between the two densities

One run of f883db0 with 125,000 players on 20 machines had a p99 service lag of 155 ms, beside 97 ms for C. At that density a million
players need 160 machines. We did not run that size, and small clusters have fewer slow machines, so its p99 would be higher.

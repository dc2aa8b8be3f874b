# The burst on separate machines

## Problem

Release 0.1.0 had a p99 service lag of about 605 ms with 250,000 players on 64 two-core VMs. The C server had 42 ms on the
same network. **This work did not close that gap.** It found the cause, made overload safe and much cheaper, and cut the
cost of TLS.

## Method

`bench/machines` reports CPU time by thread, and `RoundStages` times each stage. Variants ran on groups of 4 servers and
4 generators at the target's density (15,600 players, 5 rounds 5 s apart), once on every group, in rotated order. The
one-machine column is `burst_fiber_62k` with 4 rounds. The host took 10 to 75 s of CPU time from a group in each run, and
one slow machine sets a group's p99. So a p99 difference under 50% is noise; CPU time repeats within about 10%.

## Where the time goes

One server (variant A below), in ms of CPU for each 50 ms (100 is both cores), in one round:

| Phase | Gateway | Shards | Raft and transport | Network tunnel | Stolen | C server + tunnel |
|---|---|---|---|---|---|---|
| Prompts, 0 to 150 ms | 30 | 4 | 4 | 30 | 0 | 15 + 34 |
| Answers, 350 to 600 ms | 17 | 8 | 8 | 18 | 22 | 12 + 27 |
| Rulings, 600 to 850 ms | 17 | 7 | 11 | 18 | 18 | 5 + 13 |

The tunnel is a user-space process at nice -10 on the same two cores. The C server leaves a core idle while rooms close;
Fairbuzz does not, and its threads wait for a core two to three times as long as they run. A ruling passes about ten
thread hand-offs on two machines, so it meets every stall of either. No stage dominates: the p99 bounds in a typical run
were 150 ms in the socket and 40 ms each for the primary, the commit, the gateway's queue and the fan-out. (`primary_queue`
also samples the probes that a throttled follower answers late, so its p99 says little.)

The profile is flat. Socket calls, which the C server also makes, are about a fifth of the CPU time. Raft and the transport are 31%,
but that is mostly fsync, TLS, system calls and wake-ups; the library's own code is about 6%. So we did not prototype another
library.

## Variants

`experiments/burst-variants` has the code. Each row lists one value for each group.

| Series | Variant | Lag p99, ms | CPU in 2 s, ms | One machine: p99, ms; CPU for each answer, µs |
|---|---|---|---|---|
| 1 | Release 0.1.0 | 334, 180, 304 | 1,007 to 1,113 | |
| 1 | One event loop | 357, 175, 324 | 885 to 975 | |
| 1 | + pre-touched heap | 449, 794, 379 | 1,000 to 1,052 | |
| 1 | + Serial collector, huge pages | 380, 130, 385 | 802 to 893 | |
| 1 | + Shenandoah instead | 719, 325, 425 | 877 to 990 | |
| 1 | Serial with C2 | 855, 861, 858 | 1,710 to 1,850 | |
| 2 | New timing model: no 300 ms hold, half the pings | 113, 851, 420, 105 | 828 to 1,249 | 74, 89; 139 |
| 2 | **A: + timers cancelled at the reply, rankings stored later** | 153, 577, 402, 141 | 816 to 1,111 | 125; 139 |
| 2 | A, receipts written at once | 232, unfinished, 352, 201 | 824 to 973 | 77; 149 |
| 2 | A, one entry in flight | 203, 797, 95, 97 | 806 to 1,161 | 91; 140 |
| 2 | A, polling every 4 ms | 221, 588, 80, 118 | 791 to 1,134 | 87; 142 |
| 2 | A, one event loop | 110, 614, 556, 337 | 835 to 1,027 | |
| 2 | A, no pinning | 139, 899, 225, 128 | 796 to 1,065 | 109; 133 |
| 2 | A, no `BurstThrottle` | 320, 842, 727, 160 | 865 to 1,165 | 108; 137 |
| 2 | A, Raft calls on the transport thread | 312, 577, 150, 137 | 891 to 1,104 | 84; 147 |
| 2 | C server | 15, 31, 28, 17 | 215 to 272 | 53; 82 |
| 3 | **B: A with up to 512 players on a room's own node** | 127, 98, 112, 158 | 890 to 997 | 80, 81; 148 |
| 3 | B, G1 with pre-touched huge pages | 119, 94, 100, 92 | 772 to 855 | 140, 124; 127 |
| 3 | P: B, Parallel likewise | 87, 160, 240, 101 | 809 to 853 | 260, 214; 131 |
| 3 | P, C2 with an AOT cache, compiler at nice 19 | 245, 102, 111, 76 | 1,186 to 1,816 | 97, 81; 161 |
| 3 | The same without speculative traps | 282, 133, 100, 77 | 1,346 to 1,907 | 82, 84; 160 |
| 3 | P, entries 15 ms apart, polling every 3 ms | 113, 147, 97, 270 | 689 to 849 | 215, 293; 127 |
| 3 | The same, one event loop | 147, 142, 120, 162 | 645 to 746 | |
| 3 | The same, two loops without pinning | 99, 86, 90, 119 | 737 to 796 | |

A and B also had lower compile thresholds. Compilation during bursts hardly fell, but we kept them because the p99 of the
first 5,000 ruling reads after a restart fell from between 8.5 and 10.4 ms to 7.2 ms (one run).

- **Collectors.** G1 and Parallel save 15% of the CPU, but on one machine their pauses fell into bursts. ZGC stays.
- **C2 with an AOT cache** gave about 60 ms in later rounds on one machine, against 75. It still compiled for 30 s and more
  on two cores, made first rounds worse, and needs a training run for each build. C1 stays.
- **`BurstThrottle`** was a suspect, but removing it was worse nearly everywhere. It parks only followers.
- **Priorities.** We expected a faster commit to help. With real-time priority for the shard, Raft and transport threads
  on one machine, the mean commit fell from 9.4 to 3.2 ms, and the p99 lag *rose* from 89 to 132 ms. Gateways at nice 10 gave
  104 ms. Faster commits make more and smaller entries, which take the cores from the ruling writes. Six entries in flight
  gave 96 ms. So rulings now share entries that are at least 10 ms apart, after a burst of 3.
- **Kept on weak evidence:** that sharing, A's two changes and the prompt limit below, together, gave 90, 88, 88 ms
  on one machine against 84, 105, 102, which is within the noise. Each removes work from the phase in which rooms close.
- **Not built:** gateway, primary and commit on one thread (wake-ups are about 12% of the profile, and a slow disk would
  then stall sockets); one heartbeat for each pair of nodes (with 64 nodes a pair rarely shares two groups); moving rooms
  off a slow machine. The last is the most promising: see below.

## A wrong guess: small groups do not predict 64 machines

Four machines gave about 120 ms, and 64 at the same density about 650. In one such run the median lag of a node's rooms
ranged from 19 to 313 ms, and followed the node's CPU time for equal work (760 to 1,390 ms). The transport also took 160 ms
in place of 110, with about 122 connections on each node. We had let each room fall back to any node, so that a dead
node's players scatter; then every ordinary reconnect opened another stream. Fallbacks now use 8 nodes.

That last change has no demonstrated gain. With it and G1, one run gave 643 ms, and 141 ms for the transport. A run with it
and ZGC did not finish (1,340 ms in the 37 workers that did): one node led about 53,000 players. Probably the workers created
rooms while only that node was ready; they do not wait for all nodes, and the count of seats corrects placement too late.

When a node is killed, rooms that never used it wait longer too: their p99 rose by 3.6 to 9.7 s. On 8 machines those were a
few rooms on several shards. We suspect rooms with a vanished player, whose wait any disturbance of the shard extends.

Under `workloads/random_faults.json`, with a fault every 12 s, the p99 ruling wait is 63 to 92 s and the longest 167 s (five
runs, no eligible answer lost). We did not trace those waits; each failure restarts the wait for a vanished player.

## TLS

Writes went through `SslHandler`, with a buffer, promise and queue entry each. `DirectSocket` now encrypts into one buffer
for each loop and writes it. On one machine, 0.1.0 had a p99 of 160, 155, 128 ms with TLS, and the new code 107, 102, 95.
Part of that comes from the prompt limit, which acts on some loops there: the prompt lag p99 rose from about 228 to 316 ms.
Reads still use the pipeline; bypassing it could save about 4% of the CPU.

## Pacing prompts

The first pacing waited for a backlog of answers, which appears only after all prompts have left. `PromptRateLimit`
predicts the round's cost from the time that prompts take to write. With 7,800 players on each of 4 servers, one run each:

| Longest unpaced burst; cost factor | Service lag p50 / p99, ms | Prompt lag p99, ms |
|---|---|---|
| No prediction | 141 / 905 | 1,389 |
| 140 ms; 7 | 76 / 1,147 | 2,193 |
| 90 ms; 7 | 42 / 471 | 2,351 |
| 90 ms; 11 | 23 / 363 | 2,036 |

At half that density, 90 ms raised the prompt lag p99 to 449 ms in one of two groups, so we chose 110 ms and 9. This flattens
the burst; it does not make the node faster. With 15,600 players on each server, the p99 service lag fell from 1,816 ms (4
servers) to 754 ms (16), and the share of honest winners flagged from 52% to 18%. On 64 machines the slowest ones pace too, which
raised the prompt lag p99 from about 270 ms to 700 ms and more.

## Standby connections

31,250 players on 8 servers, one killed at the peak of the second round; one run each.

| Standby | Service lag p99 before the kill, ms | The killed node's rooms: wait p50 / worst, s |
|---|---|---|
| Off | 111 | 1.1 / 13.4 |
| Slow links | 296 | 1.1 / 13.5 |
| Everyone | 926 | 0.9 / 15.4 |

For everyone, it overloads the nodes. For slow links it cuts a steady 900 ms player's failover from 5.1 to 1.3 s, but this
workload's links are slow only during handoffs, and its worst rooms wait for vanished players. It stays off by default.

## A million players and 1,000 nodes

The first million-player run started only half of its workers, through an error in our schedule, and was repeated.
[The manual](../../docs/performance.md) has the results. The generators had 7,800 players each, and the C server's p99 was
also over 1 s, so that run is limited by the network as much as by the service.

The 1,000 nodes had a p99 of 4.5 s, where an earlier version had 2.5 s over 6 rounds. They start without a warm-up, and compiling
took a sixth of their CPU time in these 3 rounds. The killed machine returned after 10 s, so no rebuild was measured.

## Figures of 0.1.0 that were not measured again

70,000 joins in 10 s had a p99 of 88 to 220 ms. A player took 4.0 to 4.6 KB of heap, replicas included, and an answer 31.8
bytes of disk on each replica. The first complete version, commit ab31a56, had a p99 of 402 to 508 ms on one machine.

## Figures of 0.2.0 that were not measured again

The generator of that release had a p99 lag of up to 111 ms, so these do not compare with later figures.

| p99 service lag, ms | Fairbuzz | With TLS | C | Socket.IO |
|---|---|---|---|---|
| 250,000 players on 64 machines | 737, 639, 647 | 610, 694, 686 | 61, 57, 50 | 736, 804, 804, from only those generators that finished |
| `burst_fiber_62k`, 8 nodes on 16 cores of one machine | 76, 81, 70 | 107, 102, 95 | 53, 48, 39 | 440, 234, 300 |

Socket.IO used 1,185 ms of a machine's CPU in 2 s of a burst, and 508 ms idle.

# A measurement that can decide

## Problem

On separate machines, the generator's own p99 lag was 17 to 59 ms, as large as the C server's whole service lag. A node
takes that lag for link delay, and flags winners for it. No baseline was durable, so nothing showed what fsync and the JVM
must cost. Workers created rooms before all nodes led their shards, and a fixed start time had to allow for the slowest start.

## The durable baseline

`bench/floor` keeps one mode of its prototype: foreign calls for sockets, a log record for each answer, and a receipt after
its commit. On 64 two-core VMs it used 245 ms of CPU in a burst and 87 ms idle; the prototype had 265 and 99 on other VMs.

Its warm-up once failed to bind a port. A closed listener keeps its port until the blocked `accept` returns. A loop of 2,000
binds and closes failed 316 times, and never once the close joined the acceptor thread.

## The generator's lag

We suspected the collector, the compiler and the timers. The cause was pinning. A worker had one pinned loop on each of four
cores, and the VM's network tunnel runs at nice -10, so the loop on its core waited. One C server and 3,906 players, with each
variant on the same three four-core VMs:

| Event loops | Generator lag p99, ms | Bound of the prompts' read lag p99, ms | Loops waiting for a core in a burst, ms |
|---|---|---|---|
| 4, pinned | 18, 22, 18 | 21, 24, 28 | 266 to 396 |
| 5 | 2.8, 3.7, 5.6 | 8, 11, 20 | 320 to 614 |
| 3 | 1.1, 2.9, 6.7 | 2, 10, 14 | 60 to 216 |
| **2** | 1.2, 1.2, 2.3 | 5, 4, 15 | 46 to 72 |
| 2, C1 only | 1.1, 1.4, 5.4 | 14, 20, 44 | 44 to 111 |
| 1 | 1.3, 1.1, 1.3 | 19, 21, 36 | 20 to 22 |

One loop only moves the lag into the sockets. Two keep the burst as sharp: 3,756 to 3,779 answers in 300 ms, against 3,753
to 3,762. On 64 generators the p99 is now 6 to 10 ms. Workers under a coordinator still pin, since it reserves their CPUs.

The report attributes a winner's flag to the generator if the server's `unexplained_delay_ms`, less the generator's lag, is
within the flag rule. That misses delay below the generator's sockets, and so understates its share: see the flags below.

## Phases in place of a start time

All machines pass start, leader election, joins, rounds and the history check together. A run of 250,000 players and 4 rounds
takes about a minute, and no worker reads rulings during another's last round.

`bench/revisions.py` uses the same code on loopback. Its prototype ran all revisions at once with interleaved rounds, which
cancels more noise, but edited each revision's sources and so broke with each refactoring.

## First series

64 two-core servers, 64 four-core generators, the `cuvette_250k` mix with seed 2217, and 4 rounds 8 s apart. One run each,
on VMs whose speed varies. The baselines played without `under_report`. CPU is that of the median server in 2 s.

| System | Service lag p99, ms | Prompt lag p99, ms | Ruling wait p99, ms | CPU burst / idle, ms | With the tunnel | Honest winners flagged |
|---|---|---|---|---|---|---|
| C | 36 | 95 | 3,027 | 171 / 75 | 1,310 / 800 | |
| Floor | 60 | 107 | 3,033 | 245 / 87 | 1,490 / 840 | |
| 0.2.0 | 141 | 204 | 1,201 | 745 / 223 | 1,625 / 625 | 3.8% |
| b3b5a38 | 84 | 184 | 1,203 | 482 / 129 | 1,370 / 520 | 2.3% |
| With one event loop | 97 | 193 | 1,201 | 470 / 122 | 1,320 / 470 | 3.2% |
| With TLS | 118 | 256 | 1,209 | 611 / 155 | 1,490 / 550 | 2.0% |
| With batches and long polls | 301 | 445 | 1,220 | 845 / 138 | 1,820 / 520 | 1.5% |

All passed the history check except 0.2.0, which verified 736 winners that the current rule does not. With the old generator
and other VMs, 0.2.0 had 177 to 547 ms and flagged 8%, so those figures overstate the later gain.

- **Slow servers set both lags.** Three lost 700 to 1,850 of a burst's 4,000 ms to the hypervisor, against a median of 150.
  They had 56% of the service lags above the p99, and 90% of the prompt lags. Those service lags were all in rooms without
  remote streams, mostly small ones that close at the peak of the answers.
- **Vanished players set the ruling wait.** In round 1 the p99 was 5.8 s: two large rooms closed after 7 s, at the time when
  their remote players were moved.
- **Most flags are not the server's.** Of 351, 125 were in a link handoff, and 166 more came from generator VMs that lost over
  800 ms in that round. The report attributes only about a tenth to a fifth of the flags to the generator.
- **A host that uses any node is expensive.** The transport took 199 ms in place of 51, and the compiler 46 in place of 10.
  Each worker batches only its own rooms, about 62; one backend with batches of 1,000 is not measured.

## Flags from stalled generators

In six runs of fd4db5e on 64 servers and 64 generators, we grouped the honest winners without a handoff by the CPU time that the
hypervisor took from their generator in that burst, of 8,000 ms.

| Stolen, ms | Winners | Flagged |
|---|---|---|
| Under 300 | 58,374 | 0.7% |
| 300 to 1,800 | 23,383 | 1.9% |
| Over 1,800 | 7,685 | 18% |

With a healthy server too, the share was 0.4%. The prompts wait below the generator's sockets, and the stalled VMs change within
minutes, so they cannot be excluded in advance.

| Option | Result |
|---|---|
| Two generators of two cores for each server | Worse: a p99 generator lag of 12 to 72 ms against 5 to 33, on 6 servers |
| **1.5 generators of three cores for each server** | 2.1, 2.6 and 1.4% flagged, against 3.0, 3.1 and 4.1% on another cluster. The generator's p99 lag rose from 9 to 15 ms |
| Credit the delay that a room's other answers share | Not built: a cheat with several tokens could supply that delay |
| A control ping with each prompt | Not built: it costs a read for each player, and credits a delay that a client can cause |

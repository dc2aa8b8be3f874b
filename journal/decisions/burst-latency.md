# Service lag in the burst

## Problem

On the `baseline` commit, `burst_fiber_62k` on 16 cores had a p99 service lag of 447 to 499 ms and used about 305 µs of
CPU for each answer. The C server needs 88 µs. Rooms close together, so the lag is a queue for the CPU.

## Roofline

`bench/socket-costs` measured, over 3,840 loopback sockets that were idle before (three runs):

| Call | CPU, µs |
|---|---|
| `send`, 60 or 840 bytes | 11.6 to 12.3 |
| The same through io_uring, 64 in one system call | 11.2 to 11.9 |
| `epoll_wait` share + `recv` | 2.4 to 2.8 |

The kernel profile is flat, and the system call entry is under 1% of it. So the size of a frame does not matter, io_uring
gains 0 to 5% and was not adopted, and the number of writes is what counts.

| For each answer | Count | Floor |
|---|---|---|
| Writes: prompt, ruling, and the receipt unless it shares the ruling's write | 2 or 3 | 24 or 36 µs |
| Reads: `displayed`, answer | 2 | 5 µs |
| Bytes to the player | about 1 KB | negligible |
| Hops between nodes after a room's last answer | 2 with the gateway on the primary, else 4 | one commit, about 5 ms ([raft-latency.md](raft-latency.md)) |
| fsyncs | 3 for each log entry, shared by all its answers | in parallel, inside the commit |

At 3,875 players for each core, writing all prompts, or all rulings, takes at least 46 ms. Rooms close at the pace at
which they were prompted, so the closing phase is saturated by its writes alone. All other work in that phase (ranking
and storing on three replicas, Raft, receipts) adds to the queue. Faster prompts make the service lag worse; we did not
slow them to improve it.

## Trials

Each row is **one** run of `burst_fiber_62k`, shortened to 6 rounds 2.3 s apart, with 8 nodes on 16 cores of a 32-core
VM. Compare rows within a series only, because the generator changed between series. "Stolen" is how long the VM's CPUs
waited for the host; a row with a large value says little about latency. A p99 difference under about 20% is noise.

| Series | Variant | Lag p50 / p99, ms | CPU, µs | Stolen, s |
|---|---|---|---|---|
| 1 | Baseline code | 132 / 428 | 273 | 2 |
| 1 | Warm-up, C1 | 218 / 650 | 267 | 111 |
| 1 | + pre-touched heap, every receipt held for 350 ms | 87 / 214 | 212 | 45 |
| 1 | + lower priority for event loops | 113 / 255 | 223 | 119 |
| 2 | Own frame reader, JSON fast path, direct writes, rate-limited receipts, 2 ms batches, postponed pings | 46 / 133 | 175 | 23 |
| 2 | + Shenandoah with huge pages in place of ZGC | 49 / 222 | 173 | 14 |
| 2 | + lower priority for event loops, on ZGC | 48 / 148 | 172 | 2 |
| 3 | Reference: as series 2, `-Xms768m -XX:+AlwaysPreTouch` | 54 / 124 | 146 | 0 |
| 3 | Heap grows from 64 MB | 171 / 329 | 216 | 11 |
| 3 | No warm-up | 58 / 259 | 158 | 1 |
| 3 | Receipts not rate-limited | 56 / 128 | 157 | 1 |
| 3 | Prompts do not postpone pings | 53 / 123 | 146 | 1 |
| 3 | + poll at intervals in a burst | 51 / 106 | 139 | 1 |
| 3 | + 6 log entries in flight, not 2 | 46 / 124 | 147 | 1 |
| 4 | Final: `HeapPreToucher`, `FollowerThrottle`, polling at intervals | 77 / 262 | 179 | 78 |
| 4 | + `-Xms768m -XX:+AlwaysPreTouch` | 47 / 151 | 153 | 22 |
| 4 | No `FollowerThrottle` | 57 / 149 | 142 | 5 |
| 4 | Receipts not rate-limited | 74 / 196 | 187 | 3 |

The generator's own p99 lag exceeded 10 ms in all of series 1 and 2, in the first and last rows of series 3, and in the
first row of series 4.

## Decisions after series 4

- **Page faults were the largest cost, and we had not suspected them.** A large initial heap fixes that, but makes idle
  nodes large. `HeapPreToucher` grows the heap when players join instead.
- **Receipts share the ruling's write only in a burst.** We expected this to be the main gain, and series 1 seemed to
  agree, but that row also changed the heap. Alone it saves 7% or more of the CPU and little lag, because rulings already
  went first. The price is a median receipt lag of 190 ms in place of 40 ms. Each loop writes 128 receipts, then 250 a
  second, without delay, so ordinary load does not pay it.
- **The frame path** is our own: Netty's decoder, the UTF-8 check and Jackson took about 26 µs for each answer under the
  profiler. These changes were measured only together (212 to 175 µs, with compact object headers).
- **Kept without a measured gain of their own:** postponed pings, 2 ms batches to the primary, and `FollowerThrottle`.
  Each removes work from the closing phase, but the noise hid the effect or no run isolated it.
- **Dropped:** Shenandoah, more entries in flight, and thread priorities (`experiments/gateway-thread-priority`).
- **Not tried:** pinning event loops, an AOT cache, ranking once on the primary in place of twice.

## Series 5 to 7: the collector and the scheduler

A timeline of CPU samples showed two causes that the totals had hidden.

- ZGC ran twice in every burst, at 13% heap use. `HeapPreToucher`'s allocation spike stayed in ZGC's estimate of the
  allocation rate. It is removed. `CollectionScheduler` collects after a burst, so the next burst reuses mapped pages.
- Linux ran both event loops of a node on one CPU for tens of milliseconds, while the other CPU was idle.

Each row is one run. Series 5 and 6 have full size, with 5 rounds 3 s apart. Series 7 has half the players, nodes and
cores, with 8 rounds 2.5 s apart, on a machine with other work. Each variant differs from its reference alone.

| Series | Variant | Lag p50 / p99, ms | Prompt lag p99, ms | CPU, µs | Generator lag p99, ms |
|---|---|---|---|---|---|
| 5 | ce86376 | 59 / 162 | 165 | 169 | 6 |
| 5 | Reference: no `HeapPreToucher`; `CollectionScheduler`, `BurstThrottle`, polling at intervals under any high event rate | 39 / 101 | 163 | 133 | 10 |
| 5 | `Thread.yield` after each busy iteration | 31 / 123 | 182 | 145 | 9 |
| 5 | C2 | 32 / 103 | 201 | 158 | 6 |
| 5 | Parallel collector, pre-touched huge pages | 40 / 114 | 188 | 134 | 10 |
| 6 | Reference | 35 / 99 | 161 | 149 | 13 |
| 6 | **Pinned event loops** | 34 / 82 | 110 | 140 | 8 |
| 6 | ZGC's own rules, without `CollectionScheduler` or `HeapPreToucher` | 55 / 114 | 176 | 174 | 8 |
| 6 | No `BurstThrottle` | 38 / 105 | 171 | 131 | 9 |
| 6 | Neither prompts nor a write backlog postpone pings | 36 / 103 | 193 | 162 | 18 |
| 7 | Reference, pinned | 33 / 80 | 122 | 153 | 11 |
| 7 | No 2 ms batches to the primary | 31 / 68 | 122 | 159 | 11 |
| 7 | Polling at intervals only while receipts wait | 36 / 91 | 132 | 185 | 7 |
| 7 | No `BurstThrottle` | 43 / 96 | 104 | 142 | 7 |

Four more runs of series 6 lost 27 to 232 s to the host: the reference (p99 132 ms), pinned loops (154 ms, prompt lag
177 against 223 ms), no batches (559 ms) and no polling (191 ms).

- **Kept:** collections after bursts, polling, and pinning, whose clear gain is in the prompt lag. Pinning was measured
  only on two-core nodes, so nodes with more than four CPUs do not pin.
- **Kept with a small gain:** postponed pings save 8% of the CPU. `BurstThrottle`, which replaces `FollowerThrottle` and
  follows the gateways' backlog, is within the noise here, but [halves a large room's median lag](large-rooms.md).
- **Removed:** `HeapPreToucher` and the 2 ms batches. **Not adopted:** yielding, C2 and the parallel collector.
- **Not tried:** other numbers of nodes on the 16 cores, C2 with an AOT cache, and reading sockets without Netty's
  pipeline, which takes about a tenth of the gateway's CPU. `LivenessMonitor`'s scans take 5%.

The p99 is now 76 ms, against 41 ms for the C server under [an equal generator](baselines.md). The goal of 1.5 times is
missed. While rooms close, socket work takes about 60% of the busy CPU time; the primary, Raft and the node transport take
the rest, on the same two cores.

In about half of the full-size runs, of all three servers, the generator's p99 lag was over 10 ms, often from single
stalls of 50 to 120 ms. In one such run its longest safepoint among those that we read was 14 ms. The cause is unknown.

## Separate machines

The test network carries each packet through user-space tunnel processes on the machine's own two cores. With 3,875
players on a node, 8 rounds cost 8.7 s of CPU in the tunnel and 5.2 s in Fairbuzz. The host also took 5 to 37% of the
servers' CPU time in the one full-size run where we recorded it. So those lags describe that network more than the
service, and we did not run the C server there to separate the two.

The first full-size runs used 16 generator machines with 15,600 players each, and **failed** on 32 and on 64 servers:
eligible answers were refused, and the 32-server run, the only one that we read in detail, also had wrong winners and
missing deliveries. Each generator's tunnel had dropped 44,000 to 153,000 packets (the six servers that we checked: at
most 2), so answers were delayed for longer than `max_link_delay_ms`, and hedging multiplied the connections. With 64
generator machines, and a newer client, the drops and the failures were gone.

On 16 servers the run did not finish: 40 of 64 workers had not joined all their players at the start, and about a fifth
of the rulings were outstanding when we stopped it 29 s after the last question. Its history was not checked.

# Sending fewer packets

## Problem

On separate machines, [over half of the CPU time went to packets](where-the-time-goes.md). A machine counted 26 TCP segments for each player in a burst, against 10.9 on
loopback, and nobody knew what the others were. We guessed that they were traffic between nodes, where few players share each pair of nodes.

## The account

Nodes now count their socket writes and their frames to other nodes by kind, and `bench/machines` prints those with each machine's packets by interface.

**The guess was wrong: the others were the tunnel's own.** In one run of 250,000 players on 64 cores, with a zone killed, the median machine had these packets in and out
for each of its 7,800 players, in the 2 s of a burst:

| Interface | Packets |
|---|---|
| The node's own | 10.9 |
| The tunnel's, on loopback | 7.9 |
| The tunnel's, on the wire | 4.5 |

So the players' sockets are what matters. Each write is a segment and its ACK, and so is each read. These are the calls for each prompt, in three rounds of `cuvette_62k` and the
idle time between them (see the method below):

| Kind | Before | After |
|---|---|---|
| Writes of prompts | 1 | 1 |
| Of rulings | 1.00 | 0.99 |
| Of receipts | 0.58 | 0.21 |
| Of `progress` and other frames | 0.50 | 0.03 |
| Of pings, on both connections | 2.54 | 1.57 |
| Reads: `displayed`, the answer, and pongs | 4.59 | 3.67 |
| Frames from gateways to primaries | 0.11 | 0.10 |
| From primaries to gateways | 0.07 | 0.06 |
| Raft's requests | 0.034 | 0.034 |
| Responses, nearly all Raft's | 0.039 | 0.038 |
| Keepalives, control and digests | 0.008 | 0.008 |

Frames between nodes are 3% of all. They matter only in a fault: with the killed zone, a third of the players ended on another node than their primary's, and a prompt
had 3.1 such frames, 6.8 pings and 2.9 other writes, which are mostly `progress`.

## Changes

The first three were measured together. Each removes another kind of write, so the counters tell their own gains.

| Change | Own gain, for each prompt | Cost |
|---|---|---|
| `progress` waits for another write, or for the loop's 250 optional writes a second, for at most 3 s. A ruling or a later `progress` replaces it | 0.47 writes | In a burst, most players see no `progress` for a short wait |
| After a `timeouts` frame, a client with `accepts_timeouts` gets its receipt with the ruling or after 1.5 s, in place of 400 ms. It gets no ping while the commit is slow | 0.37 writes | The p99 receipt lag rose from 0.44 to 1.5 s. Below 250 answers a second on a loop, a receipt still leaves at once |
| The ping interval of a player with a standby counts the node's players, not the loop's. The [alarm's census](alarm-census.md), which needs those pings, is per node | 0.97 writes and 0.92 reads, on nodes with two loops; none with one loop | Such a node awaits a player up to 3.8 s longer after it has frozen, as a node with one loop did |
| A large gateway adds its connections' mean excess round trip, beyond 100 ms and up to 700 ms, to the hedge delay | None on loopback. In `QueueDelayTest`, a queue that grows to 700 ms hedges under 5% of the players; 57% have a delay over 300 ms | Behind such a queue, a silent player is awaited up to 700 ms longer |
| A large primary that hears its own clients asks no other gateway for pings before a wait ends | Not measured. It had asked all of them every 25 to 100 ms, and each replied at every tick | The wait ends with the next round trip on one node, not on any |

A hedge costs two pings and a second prompt, `displayed`, answer, receipt and ruling. With a saturated generator on loopback, a burst had 0.37 control pings for each player, most
of them hedges. A saturated tunnel delays packets in the same way, and the process cannot see that queue. In a FIFO queue, a reply that has not arrived is younger than those that
are arriving, so their delay is the right margin. The estimate expires after 300 ms without a reply, so a node that hears nobody hedges as before.

## Results

`cuvette_62k` with TLS and three zones, on eight two-core nodes of a 32-core AMD EPYC VM, with `bench/machines` over loopback. Three alternating runs of three rounds, 9 s apart, without the last change.
All passed the history check. The hypervisor took 56 to 79 CPU seconds of each run before, and 2, 196 and 41 after.

| | Before | After |
|---|---|---|
| Packets for each player in the 2 s of a burst | 10.6, 10.8, 10.8 | 8.8, 8.8, 8.8 |
| In an idle second | 1.27, 1.26, 1.32 | 0.83, 0.81, 0.82 |
| CPU time for each player in a burst, µs | 161, 181, 178 | 135, 164, 152 |
| In an idle second, µs | 18.5, 21.4, 20.4 | 14.4, 18.0, 17.3 |
| Ruling wait p99, ms | 1,876, 1,885, 1,877 | 1,873, 1,886, 1,879 |
| Service lag p99, ms | 43, 79, 128 | 59, 84, 58 |
| Prompt lag p99, ms | 248, 295, 235 | 193, 293, 235 |
| Answers in the peak 300 ms | 57,200, 56,900, 57,900 | 57,900, 57,100, 57,500 |
| Honest winners flagged, of 2,815 | 22, 22, 22 | 22, 23, 22 |
| Honest winners verified | 1,027, 830, 951 | 907, 826, 866 |

The idle time starts 7 s after a burst, and includes some postponed work.

On separate machines, `cuvette_250k` with TLS ran once before and once after all five changes, on 64 cores with a zone killed in round 2. The second run had other VMs, and
also [slower standby permits](reconnect-storms.md), so its times do not show these changes alone.

| Median machine | Before | After |
|---|---|---|
| Packets for each player in round 1's burst / in an idle second before it | 10.8 / 1.25 | 8.4 / 0.84 |
| The machine's CPU time in that burst / in those 2 idle seconds, ms | 2,700 / 1,115 | 2,520 / 875 |
| Round 1's service lag p50 / p99, ms, over all players | 235 / 1,313 | 136 / 757 |
| For each prompt of all five rounds: pings | 6.8 | 4.8 |
| `progress` and other writes | 2.9 | 0.6 |
| Frames from gateways to primaries, and back | 1.8, 1.0 | 0.8, 0.6 |

**The roofline of 32 cores.** That burst takes 2,520 ms / 7,800 = 320 µs for each player on a saturated machine, against the minimal server's 49. The node has 150 of them, and the tunnel nearly all
others. 250,000 players on 32 cores that deliver 24 would thus need 3.4 s, and the tunnel's part alone 1.8 s. So the tunnel would have to cost far less for each packet, or the node send only the minimal server's packets.

## What remains

Of the 8.8 packets, 6 are the minimal server's: the prompt, the answer, the ruling and their ACKs. `displayed` and its ACK are 2.

| Option | Why it was not built |
|---|---|
| No `displayed` under load | It is the only sign of life in the 300 ms after a prompt. Without it, a vanished player is hedged only after the cutoff, which would lengthen the p99 wait by an estimated 800 ms |
| Delaying the ACK of `displayed` until the answer's | A client retransmits after about 200 ms, and Linux has no option that lengthens the delay |
| Pings without pongs | They halve a ping's packets, but the pong is what tells a dead standby from a live one, and what the alarm counts |
| Pinging standbys less than every 20 s | Some proxies and NATs drop a connection after 30 s |
| Batching between nodes for some milliseconds | A stream has about 10 frames a second, so few would merge. During 250,000 joins they were 30% of two nodes' writes, so it may help there |

On fiber, receipts already shared the ruling's write and no room waits. So the ratio to the minimal server did not improve. These are three alternating runs of `bench/capacity.py`,
of commit 5b974276 and of 3da653c3, which also adds grading, reveals and the defenses against reconnect storms:

| Players for each core | Burst CPU before, µs | After | Service lag p99 before, ms | After |
|---|---|---|---|---|
| 4,000 | 102, 78, 79 | 72, 77, 73 | 90, 66, 103 | 90, 77, 71 |
| 6,000 | 77, 60, 63 | 68, 68, 73 | 226, 68, 95 | 88, 87, 81 |
| 8,000 | 77, 56, 59 | 62, 77, 62 | 162, 78, 92 | 137, 124, 120 |

The ranges overlap, but at 8,000 two runs before stayed within 100 ms and none after. That may be a regression of 5 to 10%; it is not traced.

The target of 1.8 times the minimal server's 21 µs is 38 µs. The kernel alone takes [36 to 39](gateway-costs.md#what-stands-in-the-way), so it needs both the end of `displayed` and nearly no time in user space.

### A show's ranks

A profile of `show_4000_rooms`, scaled to 12,000 players on three nodes, found no hot spot in the delivery. Applying the verdict takes about 120 µs for each room and replica, and starting its
fan-out as much again, nearly all in reads and writes of RocksDB. That is 60 ms for a node's 250 rooms, on the core that also writes 6,250 frames: 70 ms for the minimal server,
and about twice that here. The merge, the storing of the ranks and the root's commit took 76 to 267 ms before that. So 300 ms needs all of those halved, and nothing was changed.

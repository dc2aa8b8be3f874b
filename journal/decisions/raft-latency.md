# Commit latency on busy cores

## Problem

A ruling waits for one commit, and commits happen exactly when a node's two cores are writing sockets. With SOFAJRaft
used as intended, an entry wakes 12 threads in sequence: apply queue, replicator pool, transport, then the follower's
transport, replica, disk (twice, around the fsync) and transport, then the leader's transport, replica, state machine
and shard threads. Kernel scheduler statistics showed 26 to 72 us of CPU for each wake-up, and those threads spent 1 to
6 times as long waiting for a core as running. The floor is two network hops and one fdatasync.

## Measurement

`bench/replication/run` starts three 2-core processes with six groups. Each leader appends 4 KB to each of its two
groups every 3 ms in 300 ms bursts. "Busy" adds two spinning threads to each process. The first two bursts are "cold",
and bursts 17 to 30 "warm". Every variant ran once on each of three 8-core AMD EPYC VMs for each load, in random order.
The VMs were noisy, so the table gives the median and the range, and only differences that held on all three VMs count.
`experiments/replication/variants.patch` adds all variants, behind system properties, to commit 3b8e1e0.

| Append to apply, ms | Warm p50, not busy | Warm p50, busy | Warm p99, busy | Cold p50, busy | CPU us for an entry and replica, warm, busy |
|---|---|---|---|---|---|
| Library as intended | 2.3 (1.1-5.6) | 5.7 (5.3-7.9) | 29 (23-33) | 74 (62-89) | 474 (446-523) |
| **A. Append and send on the caller's thread** | 2.0 (1.2-3.6) | 4.6 (3.5-5.9) | 23 (16-24) | 54 (49-67) | 450 (408-541) |
| B. Handle appends and their responses on the transport thread | 3.7 (1.9-4.7) | 6.3 (4.4-10.9) | 38 (20-59) | 149 (131-159) | 415 (384-489) |
| C. A 100 us time slice (`sched_setattr`) for replication threads | 1.5 (1.4-2.8) | 4.2 (3.5-9.8) | 27 (22-41) | 133 (119-158) | 427 (421-498) |
| A, B and aligned timers | 2.1 (1.4-2.3) | 4.2 (3.4-6.2) | 24 (16-27) | 68 (68-116) | 397 (358-466) |
| A, B, C and aligned timers | 2.0 (1.3-3.3) | 7.8 (5.8-10.8) | 32 (30-41) | 128 (127-153) | 429 (412-474) |

## Decision

A is in the product. On busy cores it was faster on every VM, cold and warm. It also removes a hazard: `Node.apply` can
drop an entry after returning, whereas `RaftNode.appendEntry` either appends or says that it did not.

B was the expected winner and is not. It saves 7 to 19% of the CPU, but puts six groups' work on one thread, which the
scheduler then gives only one thread's share of the busy cores. Cold latency doubled on every VM.

C rested on the guess that a woken thread waits for a busy thread's slice to end. Warm results were mixed and cold
latency was worse on every VM, so it does not pay for a native call.

What remains is larger than any of these. Interpreted code is 10 times slower than warm code, and 15 s into a run the
optimizing compiler still used 63% of a core, more than all replication threads together. Warm-up and few, large entries
therefore matter more than hand-offs.

# Limits on what clients can hold

## Problem

Release 0.1.0 limited each request, but no sum. On a 1 GiB heap a node died of 300 connections without a key that each
pipelined 120 file requests and never read, of 480 open questions with 10,000 excluded players, or of 2,000 concurrent
680 KB bodies. One counter covered all requests, so abandoned long polls made `/healthz` return 429. Idle connections
without a key used up the hosts' reserve. Bulk reads shared first-in, first-out queues with every round.

## Memory and connections

Each class of memory has a fixed share of the heap (`MemoryLimits`). The action past it depends on who holds it.

| Holder | Action | Reason |
|---|---|---|
| A request with a key | 429 | The host retries. Large items may use half of a budget, so they cannot exclude ordinary questions |
| A stalled or anonymous connection | Close the oldest | Refusing the newest lets stalled connections keep the budget and excludes the healthy ones |
| An open question | 429 from the primary | A follower cannot refuse a committed entry. Each shard gets the node's budget divided by its replica count, which bounds a follower if heaps and replica counts are about equal |

Considered and not built: a shorter idle timeout for anonymous connections (a client renews it with one request, and it
breaks a proxy's keep-alive pool), and followers that report their free memory (a report is stale within one burst).

Not budgeted: each event loop keeps its own copy of an open prompt for the rooms whose players it serves, and the kernel
holds the socket buffers. The connection limit bounds both.

## Bulk work

Method: three nodes with `-Xmx1g -XX:ActiveProcessorCount=2` on a shared 32-core machine (load average 13 to 44). A script
sends the bulk requests to one node, and meanwhile opens questions and reads their rulings in another, empty room, on new
connections. The table gives that room's worst round in each repeat; an idle node's is 12 to 21 ms. The versions ran one
after another, not alternately.

| Version | 300 reads of a 10,000-player ruling | 100 batches of 1,000 tokens | 2,000 bodies of 680 KB |
|---|---|---|---|
| 0.1.0 | 2,988, 3,067, 3,823 ms | 1,583, 1,361, 1,702 ms | not run |
| At most 3 bulk operations at a time | 86 to 908 ms (9 repeats) | 74 to 396 ms (9) | 760, 397, 501 ms |
| Also paced, with a presized encoding buffer | 33, 25, 40 ms | 71, 78, 64 ms | 185 ms |

The guess that short queues would suffice was wrong. The remaining delays came in the middle of a run, and the collector's
log showed allocation stalls of up to 390 ms on every thread, the shard threads included: bulk reads allocate about
1 GB/s. Pacing them at a quarter of the heap each second removed the stalls. The cost is bulk throughput: the 300 reads
take 11.5 s, against 3.0 to 5.0 s unpaced. Refused bodies must still be read, which kept the event loops busy, so large
bodies are paced at 128 MiB/s.

The size of a ruling is unknown before the read. A first read of 256 entries answers a small room completely, and only a
larger one enters the bulk queue. Limit: an operation that waits for a shard without a primary keeps one of the 3 slots
for up to 3 s.

## nginx

A paused node accepts connections and never responds, and open-source nginx has only passive health checks. A short
`proxy_read_timeout` would end long polls and idle WebSockets, and during an election would mark every node as failed. So
`auth_request` probes `/readyz` with a 500 ms timeout before each request, and the response's `Fairbuzz-Node` header selects
the upstream. It costs one more round trip to a node. With one of three nodes paused, 60 of 60 questions opened in 1.5 s
(one run, together with the reworked `HostClient`); 0.1.0 failed 40 of them.

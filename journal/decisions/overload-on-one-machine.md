# 250,000 players on one machine, join spikes and heap

Hardware: one 32-core AMD EPYC VM with 125 GB, shared with other builds and tests, unless stated otherwise.

## 250,000 players

16 nodes and their workers share the cores. Pings alone, one for each player in 2 s, keep about half of them busy. The
runs differ in server version and in background load, so the rows do not isolate each change.

| Change before the run | Rounds | Outcome |
|---|---|---|
| 15,600 players for each worker | 3 | Hedging reached the open-file limit in round 1, and a worker exited |
| 7,800 players for each worker | 3 | Unbounded node heaps filled the memory; stopped by hand |
| Bounded heaps; refused hedges back off for 2 to 4 s; nodes and workers on 16 CPUs each | 3 | The joins stalled at 208,000 |
| The same without CPU affinity, beside about 12 cores of other work | 3 | 2,534 missing deliveries, 2 answers without a reply, 12 eligible answers refused |
| Surplus connections close whenever no reply is pending | 6 | 1,126,603 reconnections, 166 missing deliveries, 2 eligible answers refused, 27,626 refused after generator lag |
| Players do not hedge because of the generator's own backlog; round 1 waits for the workers' JIT | 10 | 36,386 reconnections. No violation, wrong winner or eligible answer refused, but 6,176 of 2,435,973 answers refused after generator lag: **inconclusive**. Service lag p99 8.0 s |

The loop: a frame waits unread in the generator, its player hedges, the join costs about 1 ms in the generator and 2 ms
in the server, and more frames wait. A real player reads its own socket on time, so the last change removes an artifact.

It does not remove what rows 4 and 5 showed. In a sustained reconnect storm, with nodes and workers near or at their
connection limits, rooms closed without players who were still trying to rejoin. We did not separate the server's share
of that from the generator's.

[overload.md](overload.md) separates them, and has the runs that pass.

## 70,000 joins in 10 s

`workloads/join_spike_70k.json`, 8 nodes on 16 cores, 8 workers on the other 16. Questions run during the spike.

| Run | Join p50 / p99, ms | Generator lag p99, ms | Verdict |
|---|---|---|---|
| 1 | 38 / 1,104 | 20 | passed |
| 2 | 65 / 6,799 | 103 | passed |
| 3 | 38 / 11,141 | 36 | inconclusive: 396 answers refused after generator lag |

The target of 1 s is missed, and no run has a valid generator lag. Runs 2 and 3 probably overlapped a full build. In a
sample of run 1, no join took over 450 ms until 50,000 players began to answer; the gateway puts joins behind answers.
A profile at a quarter of the rate gave about 2.2 ms of server CPU for each join: 1.3 ms on the gateway threads, the
rest in Raft, the node transport and the shard thread.

Two attempts on separate VMs gave no usable figure. Their virtual network used 40 to 80% of a core on each server.

- 2 servers with 8 cores: a reconnect storm from round 4 on, with 28 violations, 5 wrong winners and 2,789 eligible
  answers refused. The script also restarted the nodes while the run was still stuck.
- 8 servers with 2 cores: everybody joined within about 17 s, but the workers had not finished when the script restarted
  the nodes, 22 s after the last window. The two later trials collapsed. No history was written; the cause is unknown.

### One accept for each poll

On an otherwise idle machine, the same code had a p99 of 428 ms. Polling at intervals then raised it to 5,792 ms while
cores were idle, which exposed the cause: Netty's epoll transport accepts one connection for each poll unless
`respectMaybeMoreData` is off. With that fix the p99 was 90 ms.

At half scale, one run each on a busy machine:

| Variant | Join p50 / p99, ms | Server CPU for each answer, µs |
|---|---|---|
| Joins in 20 ms batches on the gateway, and their log entries 10 ms apart | 30 / 215 | 1,064 |
| **Paced log entries only** | 18 / 323 | 1,058 |
| Batches only | 26 / 92 | 1,066 |

Either one makes the other useless, so the batches are removed. We did not run with neither. Together with polling and
without `HeapPreToucher`, the full-size run's CPU fell by about a quarter.

## Heap

`workloads/soak_100_rounds.json`, 3 nodes. Live heap from `jcmd GC.class_histogram`, summed over the nodes, less the
73.4 MB that they hold without players:

| After round | 3 | 25 | 50 | 75 | 97 |
|---|---|---|---|---|---|
| Bytes for each player | 4,172 | 4,340 | 4,445 | 4,374 | 4,383 |

An earlier run gave 6,900 bytes. It had no compact object headers and an older server, and its samples caught open
questions, so the flag's own gain is not known. Netty's channel objects were the largest part, about 1,900 bytes.

# Sizing and figures of release 0.3.0

[The manual](../../docs/performance.md#sizing) has today's plan. These figures are for release 0.3.0, and those for 64 machines for commit 4b25134. Its players had no standby.

**Service lag** runs from a room's last answer being written to a player reading the ruling, without injected link delay.
Fairbuzz uses 3 replicas, fsync and default settings. Of two [retired baselines](minimal-baseline.md), the C server stored nothing, and the
floor was a Java server that synced each answer to 2 of 3 disks. Neither had TLS. Three numbers are three runs. The
load generator's own p99 lag was up to 24 ms on separate machines, which exceeds its [validity limit](../../docs/load-testing.md) of 10 ms and
raises every system's figures.

## Sizing

Each server is a two-core AMD EPYC VM with one node; the 64 servers had 96 three-core generator VMs, and the 20 and 32 had one four-core VM each.
The network is a user-space tunnel on the same cores, and the machines' speeds differ by up to 2 times. The slowest set the
p99, so measure on your own hardware, with [`bench/machines`](../../bench/README.md#several-machines). The workload is
`workloads/cuvette_250k.json`, scaled, with 3 to 5 rounds 5 to 20 s apart.

| Players | Machines | Service lag p50, ms | p99, ms | C server's p99, ms | Prompt lag p99, s | Answers in the peak 300 ms | Honest winners flagged |
|---|---|---|---|---|---|---|---|
| 250,000 | 64 | 23 to 24 | 113, 113, 113 | 63, 49, 44 | 0.2 | 233,000 | 1.4 to 2.6% |
| 250,000, TLS | 64 | 25 to 26 | 157, 164, 141 | | 0.2 to 0.3 | 230,000 | 2.2 to 2.7% |
| 125,000 | 20 | 31 | 155 | 97 | 0.2 | 116,000 | 5.8% |
| 250,000 | 32 | 72, 88 | 600, 637 | | 0.3 to 0.4 | 217,000 | 11 to 13% |
| 1,000,000, no churn | 128 | 108 | 991 | 750 | 0.5 | 840,000 | 23% |

Every Fairbuzz run in the table passed the history check. A node that cannot serve a burst spreads its prompts, so fewer
machines also delay questions. Plan for 4,000 players on each machine. At 6,250, which would be 160 machines for a million,
the lag is still low, but more winners are flagged. At 7,800, a burst saturates both cores, and the
floor has a p99 of 328 ms on 32 machines.

| On 64 machines, medians in ms | Fairbuzz | With TLS | Floor | C |
|---|---|---|---|---|
| Service lag p50 / p99 | 23 / 113 | 26 / 157 | 9 / 111 | 4 / 49 |
| Prompt lag p99 | 173 | 222 | 139 | 84 |
| Ruling wait p99 (a server that knows who has vanished: 503) | 1,186 | 1,230 | 3,037 | 3,031 |
| CPU of a server in 2 s of a burst / idle | 448 / 112 | 538 / 126 | 267 / 100 | 183 / 89 |

The ratio of the lags varies between clusters: with 64 four-core generators, Fairbuzz had a p99 of 124 ms and the floor 68 ms. About 0.9%
of honest winners are flagged for a handoff on their link, and most of the others because the hypervisor stalled a VM.

Neither CPU figure includes the work that a node postpones until after the burst: applying followers' entries, storing results and
collecting garbage.

`fairbuzz_round_stage_seconds` shows where a ruling waits. Here nine of ten samples stayed within 40 ms in the socket,
40 ms on the primary, 25 ms in the commit, and 4 ms in each other stage. The threads wait for a core nearly twice as long
as they run.

## A killed node

In three runs on 64 machines with TLS, one was killed at the peak. Its rooms waited 1.2, 1.1 and 2.5 s at the median, and 11, 9.1
and 14 s at worst: a player who has vanished gets the whole [reconnect allowance](../../docs/guarantees.md#time). The other rooms' p99 wait grew by
at most 30 ms. Each room counts with its median player. No eligible answer was lost.

## One machine

To compare Fairbuzz with Socket.IO over loopback, and to measure TLS:

```sh
bench/compare --workload workloads/burst_fiber_62k.json --server-cpus 0-15 --output out
bench/tls workloads/burst_fiber_62k.json out-tls
```

These results are from a 32-core AMD EPYC VM. The large room and the restart exceeded the generator's validity limit.

| Command | Result |
|---|---|
| `bench/small-rooms out` | A room of 100,000 players has a p99 service lag of 213, 196 and 254 ms, and waits about 110 ms longer than its deadline policy requires. Small rooms have 68, 17 and 39 ms on its shard, and 14, 17 and 15 ms on others |
| `bench/shard-steps` | That room holds its shard for at most 6, 14 and 8 ms of CPU time at once in the median of 5, and 35, 18 and 16 ms at worst. With collector pauses, a step took up to 62 ms |
| `bench/failures out` | The p99 ruling wait is 6.8 s with a killed primary in a spike of 6,000 joins, and other rooms are no slower than in other rounds. After a restart of all nodes with 33,000 players it is 18 to 19 s |
| `bench/storage-scale` | An answer takes 35 to 45 bytes on each replica. Among 20 million, reading a ruling takes 7 to 9 ms at p99, and a restart 2.8 s |

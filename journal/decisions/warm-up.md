# Warm-up and the JIT compiler

## Problem

The first round counts like any other. On the `baseline` commit its p99 service lag was 509 to 648 ms, against about
300 ms later, and the C2 compiler kept running during later bursts.

## Options

Single runs; [burst-latency.md](burst-latency.md) describes the method and the series. The heap was pre-touched.

| Series | Compiler | Warm-up | p99 lag, all rounds / first round, ms | CPU for each answer, µs |
|---|---|---|---|---|
| 3 | C1 only | none | 259 / 324 | 158 |
| 3 | **C1 only** | **40 rounds** | 124 / 123 | 146 |
| 3 | C1 and C2 | 40 rounds | 131 / 145 | 185 |
| 2 | C1 only | 40 rounds | 133 / 168 | 175 |
| 2 | C1 and C2 | 15 s | 112 / 145 | 196 |

About half of the gateway's time is in the kernel, so better code gains little, while C2 needs a long warm-up and still
used more CPU after it. Nodes therefore run C1 only. `FAIRBUZZ_NODE_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` restores C2;
we did not measure a node that had run for hours.

## Design

A warm-up must cover Raft and the node transport too: a cold commit takes over ten times as long as a warm one. It must not
write to real shards either. So the node starts three private nodes in its own process, with throwaway keys, and plays 24
rooms on them over loopback sockets. Forty rounds take 4 to 7 s on two cores; `node.warm_up_ms` ends them after 6 s.

The first version ran during recovery, where it would compete with the elections and reconnects of a full restart. Now
it starts after the client port has opened, delays only `/readyz`, and is skipped or ended once 100 players connect.

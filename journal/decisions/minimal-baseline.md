# The baseline is the minimal server

## Problem

Fairbuzz cost about as much as its two baselines, a C server and a replicated Java server (the "floor"), which suggested
that little was left to gain. A server that does only the unavoidable showed that neither was a lower bound.

## Measurements of release 0.4.0

One AMD EPYC VM, loopback, fiber links, no TLS. CPU time is that of the 2 s after an opening, in µs for each player.

| | Minimal server | Nchan 1.3.6 | C baseline | Floor | Fairbuzz |
|---|---|---|---|---|---|
| Burst CPU | 22 to 28 | 40, 42 | 75 | 79 | 76 |
| Of that, in the kernel | | | 67 | 66 | 39 |
| Data segments out / in, in a round of 7 s | 2 / 1 | | 6.5 / 5.5 | 6.5 / 5.5 | 3.7 / 3.6 |
| System calls in that round | 3, and batched polls | | 14.3 | 15.4 | 9.5 |

Both baselines wrote each receipt alone, pinged twice as often as Fairbuzz, and woke for nearly every frame. Their cheap
user-space code (8 and 13 µs, against 37) was hidden by that kernel time. Their latencies were real, though: at 8,000
players for each core, their p99 service lags were 123 and 95 ms against 180.

## Options

| Option | Verdict |
|---|---|
| Give both baselines Fairbuzz's batching | 3,000 lines that must follow every change of the protocol, and still no bound |
| The minimal server with io_uring | Changed its cost by -12, -7, -7 and +2%, which is within the noise, and needs liburing |
| **The minimal server with `send` and `recv`** | Chosen. It cannot play a workload, so it has its own client, and gives no latency |

`bench/capacity.py` measures it in the same run as Fairbuzz, because machines differ. In 16 such runs it took 19 to 25 µs,
and Fairbuzz 3.1 to 4.0 times that, at 4,000 players for each core without standbys.

The Socket.IO server stays: it claims no bound, but shows what quiz products commonly run. Commit d96831f5 has the retired
baselines, as `bench/c` and `bench/floor`, and [baselines.md](baselines.md) their design.

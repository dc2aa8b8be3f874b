# A node's start, and the cost of a full restart

## Where the time went

Three nodes, each on two cores of a shared 32-core AMD EPYC VM, opened their client ports 3.7 s after their start. We had
suspected recovery. It takes 0.2 to 1 s for a group, TLS handshakes and the election included, and the groups overlap. The
rest is one-time work on 6,700 classes. In a CPU profile the quick compiler had 19%, and nothing else more than 7%:

| Share of CPU | Work | Change |
|---|---|---|
| 7% | Bouncy Castle: its signed jars, and issuing the node's certificate | None. The JVM cannot archive signed classes |
| 7% | Two TLS contexts, partly for deriving keys for in-memory PKCS #12 stores | JKS stores |
| 6% | The command line parser, half of it for other subcommands | `node` registers only itself |
| 3% | Unpacking RocksDB's library, before the first replica | A parallel thread |

## Options

`bench/replication/measure_restart.py`, five alternating runs, median and range:

| Variant | All client ports open after | CPU of a node |
|---|---|---|
| ce86376 | 3.65 s (3.06-4.03) | 4.53 s (3.80-4.96) |
| The three changes above, not measured separately | 2.97 s (2.77-4.23) | 4.14 s (3.73-4.68) |
| Those and a class archive | 2.31 s (1.80-2.60) | 2.98 s (2.46-3.18) |

An ahead-of-time cache saved no more CPU than a static class archive (4.2 to 4.5 s for both, against 6.4 to 6.6 s, on a
busier machine). A dynamic archive needs only one JVM run, so `archive-classes` writes that. It is a step of the
installation and not automatic: it takes 16 s, depends on the exact JDK, and the service's user cannot write there.

## With players

5,000 players, a third on mobile links with handoffs to 900 ms, and all nodes killed and started at once in the middle of a
burst. Nobody vanished, so no room waited for the whole grace. Two alternating runs each, all without a violation:

| Variant | Ports open after | Ruling wait in that round: median | Maximum |
|---|---|---|---|
| ce86376 | 4.3 s, 4.9 s | 8.1 s, 7.0 s | 10.0 s, 8.9 s |
| The three changes | 4.3 s, 3.3 s | 9.1 s, 5.5 s | 9.9 s, 7.0 s |
| Those and a class archive | 2.4 s, 2.6 s | 4.7 s, 4.7 s | 6.3 s, 6.4 s |

The 9.1 s run showed a cause of slow rejoins. One cold node had fewer than 100 connections after 1.2 s, so it began its
warm-up, and spent 3.4 s starting three private nodes while its players reconnected. A node that leads shards with 100
seats when its port opens now skips the warm-up.

With that change (fe44cfd), on a quieter machine, no node warmed up:

| Variant | Ports open after | Ruling wait in that round: median | Maximum |
|---|---|---|---|
| ce86376 | 3.2 s | 5.5 s | 7.1 s |
| fe44cfd | 2.9 s, 3.3 s | 4.9 s, 5.6 s | 6.5 s, 6.9 s |
| That and a class archive | 2.2 s, 2.8 s | 4.0 s, 5.4 s | 5.6 s, 7.4 s |

So the gain without an archive is about the size of the noise. After the ports open, the median player still waits 2 s.
We did not divide that among the clients' backoff of up to 1 s, the cold join path and each room's slowest link.

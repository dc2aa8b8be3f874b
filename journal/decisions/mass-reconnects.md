# Mass reconnects under TLS

After power loss on all machines, 0.2.0 accepted 4 to 5 connections for each player and stayed saturated for 16 s. Clients
now dial every endpoint at once, which alone would cost one handshake for each player and node. The target was a p99 wait
of 15 s, a normal next round, and at most 2.5 handshakes for each player. **The 15 s are missed.**

## Trials

4 two-core servers, 4 four-core generators, 15,600 players of `cuvette_250k` in rooms of up to 500, and a P-256 certificate.
All servers freeze 300 ms into round 2, lose power, and start 1.4 s later. Round 3 opens 20 s after round 2. Each row is one
run, without a wrong winner or a lost answer. The generators lagged by over 10 ms, and the virtual network uses the servers' CPUs.

| Variant | Ports open | Round 2 wait, p50 / p99 | Round 3 p99, prompt lag / wait | Handshakes for each player |
|---|---|---|---|---|
| *Nobody departs; with a class archive* | | | | |
| 0.2.0 | 6.1 to 6.5 s | 20.2 / 27.8 s | 9.4 / 1.8 s | not counted |
| Bounded queue (chosen) | 7.8 to 8.4 s | 18.4 / 19.8 s | 0.8 / 0.5 s | 1.54 |
| *0.1% vanish and 0.5% leave in each round; no class archive* | | | | |
| Unbounded queue | 10.4 to 11.9 s | 24.6 / 40.9 s | 21.5 / 13.1 s | 1.43 |
| Bounded queue | 9.5 to 10.9 s | 19.2 / 35.7 s | 16.4 / 13.8 s | 1.61 |

Our script ended 0.2.0's run with departures too early. By then, after 37 s, a third of the players had no ruling.

## What was tried

**A queue before the handshake.** A connection waits with its ClientHello unprocessed, so one that its client withdraws costs
no cryptography. The order is random: with FIFO queues, every node would reach the same player at the same moment. A
ClientHello with a session ticket goes first, as the only sign of a returning client before TLS. Both orders were chosen by
reasoning, and not measured separately.

**A wrong guess: that accepting and closing is cheap.** The first version accepted everything, and closed a connection after
4 s (`experiments/unbounded-handshake-queue`). It handled 6 further connections for each player, and the joins took 14 s.
The chosen version stops accepting at 128 waiting connections on a loop, with a backlog of 1,024. The kernel drops the other
SYNs. That leaves 1 further connection, and the joins take 10 s. A host's new connection waits like any other.

**Session tickets shared by all nodes** were not built. Resumption saves the signature: 0.025 ms with P-256, or 0.48 ms with
RSA-2048 (`openssl speed`). A cold node's gateway threads spend about 0.9 ms for each handshake and join. The ticket key would
have to outlive a restart of all nodes, which weakens forward secrecy under TLS 1.2. An EC certificate gains nearly as much.

## What remains

- 8 s pass before a port opens, 2 s more than with 0.2.0. The likely cause is the clients' higher dial rate: each refused
  SYN costs the starting node CPU on this network.
- The joins take 10 s on saturated, cold nodes. The gateway threads get about 0.55 of the 2 cores.
- A room with a player who departed during the outage then waits another 15.2 s: 7 s of backoff and the allowance. That hit
  56 of 250 rooms and delayed their next question. Those two constants alone exceed the target.

## A killed machine among 64

With TLS, killed 400 ms into round 2. Waits are in ms, by room; each run passed the history check.

| Version | Its rooms: median | Worst | Growth of the other rooms' p99 |
|---|---|---|---|
| 4b25134 | 2,376 | 3,499, without a vanished player | 43 |
| 2144bca | 833, 1,468 | 9,087, 10,827 | 81, 33 |
| f883db0 | 1,239, 1,118, 2,524 | 10,997, 9,146, 13,894 | 10, 30, 6 |

The targets are 1,200, 10,000 and 200. The new primary serves two shards and 3,900 joins on two cores, and its lag stops the
allowance's clock. We inferred that from the second row, and did not trace the third.

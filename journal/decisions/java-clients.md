# Java clients on Java 17, Android and behind a proxy

The clients of 0.1.0 needed JDK 25 and failed to link beside Netty 4.1. A name lookup blocked every session of a client.
Through nginx with one node paused, 40 of 60 openings failed. All figures below are from a shared, loaded machine.

## Dependencies

| Option | Result |
|---|---|
| The JDK's `HttpClient` | Not built. It has no pipelining and is not on Android, so the load generator would need a second transport, and the documented `setSslContext` would go |
| A shaded Netty | Not built. It also changes the type in `setSslContext` |
| Compile against Netty 4.1 and run on both | Chosen. Only the event loops' constructors differed |

Netty 4.1 does not verify a certificate's host name by default, and 4.2 does. `Dialer` therefore sets that on each engine.
Opening 4,000 questions cost the client's I/O thread 61, 62 and 64 ms of CPU, against 65, 68 and 67 ms for 0.1.0, and took
175, 168 and 226 ms against 160, 189 and 193 ms (medians of 11 bursts, alternating, on one cluster).

A WebFlux application on JDK 17 played a question with Spring Boot 3.1.12 and 3.5.16. A wrong guess: Jackson would need
no care. Version 2.14 (Spring Boot 3.0.13) ignores the naming strategy for a record and passes null. `HostClient` now
refuses that version.

Android gets an OkHttp transport. A test runs Animal Sniffer on the classes that it can reach. It found `RandomGenerator`
(API level 35) twice: as a parameter, and then in `random::nextDouble` on a `SplittableRandom`, which links to the
declaring interface. Nothing has run on a device or through D8.

## A proxy in front of a paused node

nginx serves a connection's pipelined requests in sequence, so one request to the paused node blocked up to 63 others,
and their hedges joined the same queue. Without pipelining, each burst would open thousands of sockets. So only a call
that returns to a URL where it is still unanswered takes its own connection. The hedge delay is capped by the number of
URLs, because a third of the hedges hang too. 60 of 60 openings then took 9.2 s with the nginx.conf of 0.1.0, and 1.7 s
with the new one.

## Reconnecting

`ConnectionPool` is a port of the browser SDK's, and both run scenarios/reconnect. One difference is in the transport: a
probe is a WebSocket handshake without a join, since only browsers penalize failed handshakes. A node that is not ready
may pass it and then refuse the join.

## A standby connection

1,200 players in 60 rooms, 10% of them on 900 ms links; 3 nodes; 3 rounds; one gateway killed 300 ms into the second.
One run for each mode, before the single clock replaced the outage credits:

| `--standby` | Ruling wait mean / p99, ms (oracle 470 / 908) |
|---|---|
| `off` | 885 / 4,518 |
| `slow_links` | 479 / 919 |
| `always` | 478 / 921 |

The cost in a large burst was not measured here, so the default is off. The first `slow_links` run gained nothing (p99
4,559 ms): the generator capped the delay of initial joins at 50 ms, so no handshake looked slow. The same holds for a
real link that becomes slow after its join, as in a handoff: only `always` covers it.

# The load generator's sockets and compiler

## Problem

A burst cost the generator more CPU than the server, about 100 against 73 µs for each player. It dated a frame when it
read it, so its own backlog showed up as service lag, and as link delay that got honest winners flagged. The aim was half
the CPU time, with every check kept.

## Method

`bench/capacity.py --steps 4000 -- --standby off` on a 32-core AMD EPYC VM: three nodes, fiber links, and 4,000 players on
each generator core. The figure is the workers' CPU time in the 2 s after an opening, for each player, as the median of 5 to
7 rounds. Each number is one run; variants ran side by side on separate cores.

| Variant | µs for each player | Generator lag p99, ms |
|---|---|---|
| Before | 99, 106, 101 | 24, 5, 378 |
| Batched reads with kernel timestamps, direct frames and a decoder for the usual frames | 91, 100, 90, 73 | 5, 5, 3, 3 |
| That, with C1 only | 80, 91, 87 | 1, 1, 1 |
| That, with the default trap limits | 83 | 4 |
| That, with the parallel collector | 83 | 4 |
| **That, with C2 suspended after the joins** | **73, 69** | 2, 1 |
| The same, with the default trap limits | 71, 67 | 1, 3 |

The result is 30% less, so the aim was missed. The three parts of the second row were not measured apart. With
`real_departures_62k`, that row lowered the generator's p99 lag from 212 to 4 ms, in one run each.

## What we got wrong

The first profile had 25% in `epoll`, 25% in `send` and about 15% in Netty's pipeline and the JSON parser, so we expected
the second row to give most of the gain. It gave about 10%. That profile came from loops of 500 players, on which wake-ups
weigh far more than at 4,000. And we had looked only at the event loops: C2 was still compiling in every round, for about
a fifth of the process's time. The warm-up never takes all the paths of a real round, and without traps each method is large.

Suspending C2 keeps its code for the warmed-up paths, and C1 compiles the rest. The default trap limits gain nothing beyond
the noise, and would discard compiled code at the first overload, so they stay off. The parallel collector's explicit
collection stops the loops, which would delay pongs.

## What remains

An event loop now spends 40% in `send`, 8% in `recvmsg`, 10% in polls and 40% in Java, where no method has over 3%. A player
writes `displayed`, the answer and half a pong in a burst, and on loopback each write also runs the server's receive path.
So the kernel alone needs about 40 µs. Reaching 50 would take players without the real `PlayerSession`, which is part of
what the generator tests.

## Arrival times

`SO_TIMESTAMPNS` dates only the last segment of a read. An earlier frame of the same read gets that time too, which is never
too early. The history stores the possible error, which is 0 for the last frame, and otherwise reaches back to the previous
poll. That replaced the datagram probe of [the first bound](load-generator.md#bounding-the-read-lag). With TLS, frames
go through Netty's pipeline and always get that error bound.

The socket code repeats some of the server's on purpose: a shared mistake in converting timestamps would cancel out.

# The cost of players' sockets

## Problem

Sockets, frames and player timers took 345 of a node's 790 ms of CPU in a burst of 3,906 players. The Java floor needs 205 with its room logic.

## Changes

Each row is the change in the gateway threads' CPU time by itself, on loopback. Equal builds differ by up to 7%.

| Change | Burst / idle, % | Outcome |
|---|---|---|
| Reads into shared buffers | -6 / -6 | Kept |
| An own handler for all epoll events | -5 / -8 | Replaced: it borrowed Netty's write arrays |
| Parsing without allocation | 0 / 0 | Still present, and a candidate for removal |
| Frames from shared bytes | -3 / 0 | Kept |
| One socket object, foreign function calls | -5 / -5 | Kept |
| A timing wheel | -4 / -7 | Kept |
| Ticks only when work is due | -3 / -6 | Kept |
| Kernel timestamps | +2 / +3 | Kept for fairness |
| Reads only every 5 or 25 ms | -10 / -25 | Replaced: it cost a lone room 2 to 3 ms |
| Polls every 3 to 8 ms, ticks every 15 ms, pings spread after rulings | -15 / 0, with 1,300 players | Kept |
| Edge-triggered sockets, prompts ahead of `displayed` frames | -3 / +1 | Kept; the p50 prompt lag stayed at 58 ms |
| Idle polls every 50 ms, ticks every 25 ms, burst polls up to 12 ms | -1 / -0 | Kept |
| Prefetching sessions (`experiments/session-prefetch`) | +2 / -4 | Dropped |

Merging a connection's six objects and holding receipts for longer gained nothing. Half the pings save a third of the idle CPU, but clients
notice a silence later. One loop in place of two saved 20 / 8 ms on two-core machines, with a worse p99 service lag (97 against 84 ms, one run).

Half of what remains is in the kernel, mostly in `send`. The Java half has no method above 3%. TLS adds about 100 ms, of which 47 are in BoringSSL
and 18 in Netty's engine. Bypassing the engine needs its private buffer, so we did not.

## Who wakes the loop

Joined sockets have their own epoll, and Netty keeps their errors and blocked writes. Up to 64 sockets that owe an answer wake the loop.
So the last answers of a lone room are read at once. Its p50 service lag in ms, in three alternating runs of 25 rounds:

| Room | 0.2.0 | 0e8cd70, with the new commit path |
|---|---|---|
| 63 players | 7.6, 7.3, 7.0 | 6.9, 4.8, 4.5 |
| The same among 3,900 idle connections on each node | 7.7, 6.6, 7.0 | 6.4, 4.7, 4.4 |
| 2,000 players | 29.4, 25.9, 29.4 | 29.5, 24.0, 22.0 |

## Kernel timestamps

A timestamp lowers only the upper bound of an arrival. Merged frames get the later time. The first version
discarded timestamps around a step of the wall clock. One VM corrects its clock with a step of 0.5 ms every 100 ms, so every
pause lost its timestamps there. The conversion now uses the lowest offset of the arrival interval, which remains an upper bound.
A client that sends its segments out of order could obtain an earlier one, but none before the previous poll; we did not test that.
A control ping's sample now uses its upper bound, because the minimum of lower bounds selected the sample with the longest lag of the loop.

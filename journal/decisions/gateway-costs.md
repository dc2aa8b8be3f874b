# What a player costs the gateway

## Problem

A burst should cost 1.8 times the [minimal server](minimal-baseline.md), TLS should add 20%, an idle player should cost 5 µs a second, and a core
should serve 12,500 players. **All four are missed**, the second only at high density. This entry has the measurements, and what was tried.

## Method

Three nodes on one core each of a shared AMD EPYC VM, over loopback. Unless stated, each has 7,800 players on fiber and their standbys, with TLS.
A generator in C played the rounds, because `fairbuzz load` needs more cores than were free. It checks no history, but counts rulings and refusals.
Equal builds differed by up to 10%. So variants ran side by side as nodes of one cluster, or were switched between the rounds of one run.

## Where the time goes

One node under `perf`, in µs for each player, before the changes below. Profiling added about 10%.

| Gateway thread | The 2 s of a burst | Each idle second |
|---|---|---|
| `send`, half of which is the client's receive path on loopback | 33.3 | 4.6 |
| `recvmsg` | 8.4 | 1.1 |
| Polls, delayed ACKs and other kernel time | 6.2 | 0.8 |
| BoringSSL | 10.5 | 1.8 |
| Java, with 2.4 for the host's openings | 28.0 | 4.6 |
| Other native code | 3.2 | 0.7 |
| **Total** | **89.6** | **13.6** |
| All other threads | 37 | 3 |

With `fairbuzz load` on the links of `cuvette_250k`, a player's sockets had 10.9 segments in the 2.8 s around a burst, of which 5.8 carried data. The minimum
is 3 and their ACKs. The others are `displayed`, receipts that cannot wait for the ruling, and pings. A ping and its pong take 35 µs and about 3.5 segments.

The profile is flat because nearly every access misses the cache. A dependent load from 128 MB took 196 ns with huge pages, and 243 ns without.
The hottest instruction in BoringSSL only reads a field of the connection's BIO.

## Changes

| Change | Its own effect | Outcome |
|---|---|---|
| The limit of pings in a tick grows with the connections | Idle gateway 11.0 to 8.6 µs a second; one run, together with the next row | Kept |
| Deferred receipts are grouped by rounded deadlines | They took 1.5 µs of a burst in the profile; the gain is within the noise | Kept |
| A longer ping interval for players with a standby | Idle gateway 9.6 to 6.5 and 6.5 µs a second; one run on mixed links | Kept; see below |
| [Pacing prompts](prompt-pacing.md) | Less service lag, the same work | Kept |
| Huge pages for `malloc`, and so for BoringSSL | Burst 71.5, against 71.5 and 77.4 | Dropped |
| Cancelling a session's timer at `displayed` | Burst 69.6 against 69.5; medians of 8 rounds | Dropped |
| Prefetching 32 sessions, one whole session after another | The prefetch took 9.2 µs, as much as it saved | Dropped |
| The same, one pointer level after another (`experiments/session-prefetch/by-depth.patch`) | Burst 67.3 against 69.5, but 3% more user time for each µs in the kernel | Dropped |

**A wrong guess.** Independent loads took 11 ns each, so we expected prefetching to halve the Java time. It moved the misses and did not overlap them.
A likely cause is that C1's code for five levels of pointers fills the reorder buffer. We did not confirm that. State in flat arrays remains untried.

Three ideas were not built:

- **An own TLS record layer** would need two cache lines in place of BoringSSL's chain of objects. C1 has no AES intrinsics, Netty's library exports no
  cipher, and this kernel has no TLS module.
- **Reading `displayed` together with the answer** saves a read, but loses its arrival time, which bounds a reported reaction.
- **Holding receipts for 900 ms** would, by estimate, merge half of the separate ones with their rulings. The protocol promises a frame within 500 ms.

## The ping interval

A client needs pings to notice a failed node before its room stops waiting. With a standby it does not, because the primary sends the prompt there.
So the primary tells the main connection's gateway whether the player has a responsive standby. Such a player is pinged every millisecond times the
loop's players, and at least every 10 s. That changes nothing up to 4,000 players on a loop, and leaves 1,000 pings a second for the alarm.
When the standby ends, a ping restores the usual interval within 4 s.

The price is that a vanished player is noticed later, and so is more often still awaited at the next opening. We did not measure that.

Two loops of 3,900 players gained nothing, so the interval [now counts the node's players](packets.md).

On separate machines with 7,800 players for each core, the idle gateway fell only from 14.5 to 13.6 µs a second. Standbys may still have been joining
during that sample. We did not trace it.

## Results

The gateway of commit 4c89b387. Each row is one run of 4 or 5 rounds. The minimal server took 24.4 µs.

| Players for each core | Generator | Burst CPU, µs | Idle, µs a second | Service lag p99, ms | Prompt lag p99, ms | Answers in 300 ms |
|---|---|---|---|---|---|---|
| 4,000 | `bench/capacity.py` | 85 | 13.8 | 86 | 125 | 100% |
| 6,000 | `bench/capacity.py` | 78 | 8.1 | 91 | 219 | 95% |
| 5,000 | C | 80 | | 103 | 171 | 97% |
| 6,500 | C | 77 | | 55 | 234 | 92% |
| 7,800 | C | 72 | | 79 | 265 | 89% |
| 8,000, no standbys | C | 69 | | 121 | 270 | 90% |
| 12,500, no standbys | C | 66 | | 185 | 394 | 78% |
| 5,000, TLS | C | 88 | 10.3 | 72 | 193 | 96% |
| 6,500, TLS | C | 89 | 8.1 | 71 | 272 | 88% |
| 7,800, TLS, three runs | C | 91, 97, 91 | | 125, 127, 141 | 354, 712, 387 | 83, 78, 84% |

A join takes 0.3 ms of the gateway's thread for each socket, and 1.25 ms with TLS, including the pings meanwhile. About 0.4 ms of that is in BoringSSL and
0.15 ms in reading the token. A node with 15,600 TLS sockets has 92 MB of live heap, in a resident heap of 478 MB, and 145 MB in `malloc` arenas.

## What stands in the way

- **The burst.** 1.8 times the minimum is 44 µs. Without TLS, a node's kernel time alone is 36 to 39 µs, and user space takes as much again. The segments that
  exceed the minimum are documented parts of the protocol.
- **TLS** adds 10 to 17 µs to the gateway, which is 11% of the burst at 5,000 players for each core and 27% at 7,800.
- **Idle.** The other threads take 2.5 to 3 µs. The remaining 2 µs would pay for one ping in 17 s, and the standby alone has one in 20 s.
- **The knee** is at 6,000 to 7,800 players for each core. At 12,500, a burst is 830 ms of work.

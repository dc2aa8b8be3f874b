# What a burst costs behind the gateway

## Goal and result

A burst should cost 45 µs for each player, of which about 10 for the primary, Raft, the log and the transport. **That is missed: they take 17.2 to 18.5 µs**, against 17.1 to 20.8 before.

## Method

Three one-core nodes on loopback, with 12,500 players each on fiber, and a generator in C without standbys or a history check. The machine's other cores were busy, and
equal builds differed by 20%. So the figure to compare is the ratio to the gateway's threads in the same run, which these changes did not touch.

## Where the time goes

In µs for each player, from async-profiler over four rounds of the changed build. The profiler adds a third, so the sum exceeds the figure above.

| Work | µs | The least that this design needs |
|---|---|---|
| Judging an answer, and encoding its record | 4.4 | 1.5: about 12 cache misses |
| Applying it, the ruling and their replies | 3.3 | 0.5 |
| Ranking and digest | 0.8 | 0.3: C1 has no SHA-256 intrinsic |
| Openings, and addressing the prompts | 1.2 | 0.5 |
| Sending, receiving and syncing entries on three replicas | 6.5 | 2: half as many entries, at 250 µs for each replica |
| Followers' work inside the burst, see below | 1.7 | 0 |
| Heartbeats, timers, polls and the compiler | 2.9 | 1 |
| Unattributed | 2.9 | |

The last column is an estimate. No method has over 0.6 µs. With 6,000 players for each core, standbys and mixed links, the same threads took 71 µs under the profiler, 31 of them in Raft, the log and
the transport: rooms close one at a time, and an entry costs the same however small it is.

## Changes

| Change | Own gain |
|---|---|
| A connection carries its prompt mark, in place of a map for each question. A commit reuses the slot that the primary's fork found. No capturing lambda is allocated for an answer, because C1 calls the JVM for that | Together: the shard's threads fell from 0.249, 0.270 and 0.235 of the gateway's time to 0.231, 0.229 and 0.229, or by about 1 µs. By the profile, the map was half of it |
| Openings share entries up to 12 ms apart on a shard of 12,000 seats, in place of 4. The commit file is written without a timer | None measurable on fiber: 0.145, 0.158 and 0.125 before, and 0.141, 0.143 and 0.146 after. Not measured on mixed links |
| A scrape of `/metrics` and the eraser's poll leave a follower's deferred entries alone | See below |

The shard's threads took 7.8 to 9.4 µs between the bursts before, and 9.0 to 10.3 after. We did not find out whether that is noise.

### Periodic work pulled the followers' entries into a burst

One profiled round of four had the followers' whole work, 7 µs for each player, one second after the opening. The eraser polls each minute, and first applied the deferred entries. So did every scrape, for
the gauge of pending erasures. With a scrape every 10 s, about one node in ten paid that in each burst, and the slowest node sets the p99.

Both now wait until the entries are due, if a follower holds 64 KiB of them. Such a scrape takes up to 3 s. Reporting the erasure as pending instead was rejected: under steady load the gauge would never reach 0.

| With a scrape 550 ms after each opening; three alternating runs of three rounds | Before | After |
|---|---|---|
| Service lag p50, ms | 235, 288, 280 | 117, 139, 176 |
| Service lag p99, ms | 603, 503, 434 | 254, 226, 291 |
| Burst CPU for each player, µs | 81, 83, 79 | 64, 66, 73 |
| The scrape's duration, s | 0.2 to 0.6 | 2.3 to 2.7 |

Part of that gain is the scrape's own work, which now also follows the burst.

## What failed

**C2 for the core's classes alone**, with a directive that leaves all others to C1. The shard's threads fell to 7 µs in rounds 2 and 3, but the compiler took 79, 65, 67, 54, 19, 23, 25 and 33 µs in the bursts of eight rounds.
The p99 prompt lag was 1,331 ms against about 350. That agrees with the [earlier trials](warm-up.md) of C2 for everything.

**A wrong guess: that collections set the p99.** With rounds 7 s apart, the young collections of 24 to 79 ms in the profiled run all fell between the bursts. In 2 of the 6 compared runs, the collector ran during one burst.
Their p99 lag was no higher than the others' 210 to 257 ms, which is the backlog of a saturated core. The collector is unchanged.

## What stands in the way

- **C1 code on cold data.** Reaching the last column needs answers in flat arrays from the socket to the log, which would rewrite the primary and the gateway's messages, for about 6 µs of 65.
- **The cost of an entry.** Fewer entries add their interval to every wait. SOFAJRaft wakes several threads for an entry on each replica.
- **It is the smaller part.** The gateway's threads take 43 to 50 µs. On separate machines, all other threads had 37% of the process's time, and a user-space network took more than the whole process.

## Reading 4,000 rulings

The reported 3 s did not recur. From three one-core nodes with rooms of 60, by a Node.js client, one run of each build:

| 4,000 reads | Before, ms | After, ms |
|---|---|---|
| Whole rulings, 64 at a time, from their primaries; twice | 787, 533 | 830, 635 |
| The top ten, which now decodes only ten results | 548 | 441 |
| Whole rulings, all through one node | 1,345 | 1,317 |
| Whole rulings, one at a time | 5,736 | 5,672 |
| Questions / answers / certificates | 550 / 1,719 / 1,256 | 684 / 1,605 / 1,212 |
| The feed, for 2,500 winners | 120 | 115 |

A single read takes 1.4 ms, which includes confirming the commit index with a majority. Concurrent reads share that round trip, and a host that needs only winners reads the feed.

## A restart of all nodes

Not improved. One run of `full_restart_33k` with 8,250 players on four one-core nodes, on a busy machine and without a class archive, passed the history check:

| From a player's last input | p50 | p99 |
|---|---|---|
| To the receipt: the outage of 1 s, a cold start and the joins | 8.6 s | 10.2 s |
| To the ruling | 9.9 s | 22.3 s |

Every room that waited over 11.4 s had a vanished player, who got the backoff and the reconnect allowance on top. So the p99 is set by the [waiting policy](waiting-policy.md), and the
median by [the start](start-up.md). The clients dialed 19 times each.

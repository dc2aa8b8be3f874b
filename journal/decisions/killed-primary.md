# A primary killed at the peak

One of 64 two-core machines is killed 400 ms into a round, under TLS. Its 3,900 players lose their gateway and primary at once.
The targets: its rooms wait at most 1.2 s at the median and 10 s at worst, and the other rooms' p99 grows by at most 200 ms.
Each room counts with its median player, and each row is one run. Every history passed.

| Variant | Machines | New leader after | Its rooms: median, worst | Growth of the others' p99 |
|---|---|---|---|---|
| Dials spread evenly over 1 s; 8 fallback nodes | 64 | 0.6 s | 2.4, 14.3 s | 1,088 ms |
| The same | 64 | 0.5 s | 1.2, 11.4 s | 16 ms |
| One dial alone for 1 s; 32 fallback nodes; a delayed candidacy | 64 | 0.7 s | 2.4, 3.5 s (no player vanished) | 43 ms |
| That dial alone for 2 s; a faster election | 16 | 0.25 s | 1.4, 8.9 s | 71 ms |
| The same | 16 | 0.14 s | 1.4, 10.6 s | 1,063 ms |
| That, and a cache of page offsets | 64 | 0.12 s | 0.8, 9.1 s | 81 ms |
| The same | 64 | 0.14 s | 1.5, 10.8 s | 33 ms |
| That, and a quick refusal marks a fast link | 64 | | 1.2, 11.0 s | 10 ms |
| The same | 64 | | 1.1, 9.1 s | 30 ms |
| The same | 64 | | 2.5, 13.9 s | 6 ms |

The time to a new leader counts from the first lost connection in any log. The changes in one row were not measured separately.

## Where the time went

**The clients overloaded the replicas.** Without a welcome after 250 and 500 ms, every player dialed both replicas during their
election. Each replica met over 2,000 ClientHellos, and the control nodes up to as many. The first fallback was chosen by room, so one
node got 750 handshakes. An overloaded node stops its clocks, so every room on those nodes with a vanished player waited 5 to 9 s,
and the failed node's rooms waited 2.6 to 5 s beyond the allowance.

Now a client on a fast link dials one endpoint alone, and a room's players use 8 of 32 fallback nodes, none of them a replica. Slow
links keep the even spread, because the allowance has no slack for them.

**A wrong guess: that 1 s is enough for that attempt.** The welcomes began just as the second ended, and the other dials then held the
new primary's queue for 970 ms. Its thread ran for 123 ms and waited for a core for 624 ms. So a fast completed handshake now gets a
second more. Such a link joins over 2 s sooner than the allowance assumes.

**The election** lost up to 100 ms to the transport's reconnect delay and up to 150 ms to jitter for each pre-vote. One run had a
split vote, which is possible for as long as the first candidate's fsync takes. A follower that grants a pre-vote now delays its own,
and crossing pre-votes are decided by node ID, so that 10 to 30 ms of jitter suffice after a crash.

**Each rejoin decoded half a page of results** for the player's last ruling: 8 of 18 profile samples of a new primary. A cache of
offsets takes a lookup among 80 results from 10 to 4 µs. Most of the rest is the page's checksum; reading 8 bytes at a time was no faster.

## What remains

About 4 in 10 rooms have a player in a handoff, who needs 2 to 3 s to return. So the median room is among the slowest of the
others, and waits until the new primary has handled all 3,900 joins beside its own burst. That node has no idle CPU time.

**Only one of the last three runs met all three targets.** In the row with 10.8 s, its shard thread waited 1,032 ms for a core, against 350 ms in the row before, and the allowance ended 1.75 s later. We
attribute that to its pauses, each of which stops the clock for twice its length. About 350 players still dialed every endpoint,
probably because a queued first handshake had made their link look slow. A quick refusal now marks a link as fast, with no measurable gain.

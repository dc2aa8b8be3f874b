# Questions lost their winner without a fault

A tester of the new waits found three ordinary events that ended a question at the wall-time limit, which names no winner.

| Event | Cause | Fix |
|---|---|---|
| The primary's node is full of players, and one page closes | The node reported overload at 95% of its connections, which stopped every wait, although seated players could still join | It reports overload only once its reserve is exhausted. Even then the waits run while another gateway of the shard accepts joins |
| A rolling restart just after several pages closed | Each new primary awaited the missing players for another 45 s, while the limit sums over primaries | That wait is not extended in the last 20 s before the limit |
| All pages of a shard close together | This counts as a proxy's stop, and the clock stands while no client is heard | After a close frame, a player is awaited until at most 40 s after the cutoff, on a clock that only the service's own faults stop |

Tests: `ConnectionAdmissionTest`, `BlockedJoinTest`, `CloseCauseTest`.

## Cost

The last fix named a slower winner after a proxy's long stop, and was [undone](long-proxy-stop.md).

## A restart after several pages closed

The second fix still held one question for 50 s: a new primary counted every seat without a connection as a player whom the failover had
disconnected. Now the log records that a client closed its last connection (`MarkSessionEnd`, protocol version 4), and such a seat gets
one allowance. A join, or a mass disconnect that includes the close, withdraws the mark. The cost is one small record for each.

Test: `BlockedJoinTest.pagesThatClosedBeforeARestartAreAwaitedForOneAllowance`. The test of two failovers now closes its pages
together with 1001, because its earlier closes no longer cause the long wait.

That case stays: pages that close within 500 ms look like the stop of a proxy, which often precedes that of its node. Those are the
players whose surge can overload the other proxies.

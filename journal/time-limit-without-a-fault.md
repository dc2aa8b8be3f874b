# Questions lost their winner without a fault

A tester of the new waits found three ordinary events that ended a question at the wall-time limit, which names no winner.

| Event | Cause | Fix |
|---|---|---|
| The primary's node is full of players, and one page closes | The node reported overload at 95% of its connections, which stopped every wait, although seated players could still join | It reports overload only once its reserve is exhausted. Even then the waits run while another gateway of the shard accepts joins |
| A rolling restart just after several pages closed | Each new primary awaited the missing players for another 45 s, while the limit sums over primaries | That wait is not extended in the last 20 s before the limit |
| All pages of a shard close together | This counts as a proxy's stop, and the clock stands while no client is heard | After a close frame, a player is awaited until at most 40 s after the cutoff, on a clock that only the service's own faults stop |

Tests: `ConnectionAdmissionTest`, `BlockedJoinTest`, `CloseCauseTest`.

## Cost

A proxy that closes every connection with 1001 and stays down for over 40 s now leaves a winner who may be the wrong one.
A restart just after several pages closed still holds one question for about 50 s, because the log does not record a page's close.

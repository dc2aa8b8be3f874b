# A fault that ended before its players had returned

**Found by** model testers and a model review. Each case gave a slower, verified winner.

| Trigger | Cause | Fix |
|---|---|---|
| A proxy with half of the players hangs for 30 s | The node closes the silent connections after 8 s, which ends the alarm | The node reports a *mass loss*, and each primary awaits its own share of those players until they return |
| A proxy restarts, and the question's shard has one of its players | Each shard counted only its own resets | The same report |
| A node dies, and 20 players' joins hang while 40 others dial new standbys | Any join counted as a return | Joins explain at most 7 missing players |
| The 40 s of a presumed fault end during a question that opened later | The presumption ended by a second, shard-wide cap, which marked nobody | Only each player's own cap remains, so the ruling is `unconfirmed` |
| The cap ends while a node runs 0.4.0, which cannot read `unconfirmed` | The ruling fell through to `players_away` | The question lasts until the time limit, as with 0.4.0 |

The sweep found two more. A join could move a player's last blocked time *back* to the last alarm, so that the join itself used up their budget.
And 4.6 s after a fault's end are too short for an attempt that is in TCP's backoff; the player now gets a reconnect allowance.

**Tests.** `PresumedFaultTest`, the events `STALL_OF_HALF`, `RESET_OF_HALF` and `STALL_OF_THREE_PERCENT` of `EligibilitySweepTest` (114 of 114 failed before), and two mutations.

**Cost.** The report is a new field of protocol version 6. If 8 or more players of one node really vanish together, their rooms wait up to 44 s, and end `unconfirmed`.

## Alarms of a few clients

The node also ends the alarm of 2 to 7 players by closing their connections. That wait stays at about 17 s, but its winner was verified; the ruling is now `unconfirmed`, as after such a reset from which nobody returns.

Clients that never answer a ping kept their node in alarm, which held every lost player of its shards until the cap. A connection now counts toward an alarm only after its first frame.
One that responds once and then falls silent still counts.

A node with one player also reported that player's own outage as `pause_ms` and `node_disturbed`. Both now need a pause or an alarm. `PresumedFaultTest` has all three.

## What a model tester found in the first fix

| Find | Cause | Fix |
|---|---|---|
| A harmless reset on another node held a crashed player's room for 48 s. This was new | A report covered every loss of the shard's last 5 s | It covers the reporting gateway's losses, and resets only within 1 s |
| One unrelated reconnect, 2 s earlier, ended the fault | The same | The same |
| A stall of 9 players on three nodes was no mass loss | Only nodes counted | The shard counts too, which also works beside nodes of 0.5.0 |
| A stall of 2 to 4% of a node's players was none | Standbys doubled the threshold | Main connections are also counted on their own |
| The standby of a 900 ms link covered an outage of only 1.8 s | Its silence counted from the main connection's | It does so only on links of up to 160 ms, whose standby covers 2.7 s. The full 3 s would add 0.3 s to the p99 wait |
| A player who returned 7 s before the time limit left no winner | The outage had to last until the limit | Any outage since the loss counts |

Two finds stay open. A failover forgets the members of a mass loss, who then get 8.2 s; `PresumedFaultTest` expects that failure. And if the awaited player is the last of several clients to fall silent, there is no winner.

# Making the rule for an eligible answer true

## Problem

[The waiting policy](waiting-policy.md) cut the p99 wait from 11.5 s to 1.9 s, but testers then made a slower player win in ten ways. Random seeds had missed them: a simulated link never changed its speed
at a reset, and no fault held both the old and the new connections of many players. A sweep of the rule itself lost the win in 417 of 3,354 cases.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The timeout after a reset | The reconnect allowance, 8.2 s | The recent round trip, because a handoff can start with the reset. 4.6 s, because an outage can precede the slow join. 7.3 s for two resets, which needed one more rule and was shorter than before if a dead standby remained |
| The timeout of a silence | `max_link_delay_ms` and the link's recent round trip | A full second for the round trip, which would put the p99 of `cuvette_62k` at about 3.6 s. An outage of 3 s that also ends on a slower link is a silence of over 3 s, which is the player's own |
| Who knows that a fault has hit many | The node, which counts its losses across shards | The shard, which may have one of those players |
| Who knows that it has ended | Each primary, from the return of its own players | The node, which does not see them join elsewhere |
| The smallest such fault | 8 players, and 2% of the node | The alarm's 2 players. Two people who leave a pub together would hold their room for 44 s, and unverify its winner |
| When the last clients are lost | `unconfirmed` if the awaited players were lost earlier, and otherwise no winner | Always a ranking. A stall of all proxies for 70 s would then name a slower player. So did [a ranking of small parties](../bugs/players-alone-leave-no-winner.md#the-last-clients-lost-together) |

A node's clocks were not replaced. A node that only [delays joins](../bugs/slow-joins-stopped-every-timeout.md) is a presumed fault, with its cap. One that refuses them stops the timeouts until the question's limit.

## What no rule can decide

A stall of 2 to 7 players that also holds their new connections sends the same bytes as their departure. They are awaited for about 17 s, and a longer stall can lose a win. The ruling is then `unconfirmed`, so that the winner is not verified.
For the same reason, a small game cannot be held to 12 s when two players vanish together.
`SmallGameSweepTest` has 3 to 8 players, of whom all but one may leave. One departure of any kind, and any number of closed pages, cost under 12 s after the cutoff. Two or more who vanish or crash together cost 15 to 16.3 s.
The first 8.2 s of that are one join on a 900 ms link. A limit of 12 s would leave under 4 s for the proxy's fault itself, and `WaitScenario.MASS_RESET`, whose answer is eligible, holds the joins for 10 s.

## The round of a node's loss

A player who vanishes in that round, with one connection on the lost node, has sent the same bytes as one whose other connection is stalled. On a large gateway, that client can notice the stall only after a ping interval of 4 s.
With the margins of `Timeouts.RECONNECT_ALLOWANCE_MICROS`, it is back after 10.2 s on a 900 ms link. Their rooms have 5 to 7% of the players when a third of the nodes is lost, so they decide the p99.
Neither 8 s for `node_loss_30k` nor 10 s for a zone can therefore hold, unless pings become more frequent or [a third of all clients dial at once](alarm-census.md#a-vanished-player-whose-standby-was-on-a-killed-node). Both add load just when a cluster has lost capacity.

## Cost

One run each on 32 cores, with the nodes on 16. The earlier figures are those of the manual, not alternating runs. No run had a wrong winner or refused an eligible answer.

| Ruling wait, s | Before | After | Limit |
|---|---|---|---|
| `cuvette_62k`, p99 | 1.87 | 2.58 | 2.8 |
| Its mean | 0.35 | 0.43 | 0.5 |
| `real_departures_62k`, p99 | 2.8 | 6.77; its mean is 1.45 | 7 |
| `node_loss_30k`, p99 in the round of the kill | 10.8 | 10.97, with a late generator | 8: **missed** |

Closed pages decide the third row. The server cannot tell one from a reload that has just moved to a 900 ms link.
The last row is still [a vanished player whose standby was on the killed node](alarm-census.md#a-vanished-player-whose-standby-was-on-a-killed-node).

# Review of the quiz and production changes

A model that had written none of the code reviewed 5b974276..39c3bf5b. It read the changes to the core, the gateways, the control group, the player clients' connections and the existing tests.
It did not read the backup command, the Helm chart, the checks of scopes, or most routes and pages, and it started no cluster.

## Replicas and mixed versions

Reading found no divergence, and no record or node message that precedes protocol version 5.

- An entry of 0.4.0 has no time and no actor, and that attribution has no encoding. Its rulings get no margin.
- Release 0.4.0 reads any nonzero disturbance mask as true, and ignores the new JSON fields of the control group.
- Grading reads only its own folding table, and the log holds guests' name keys. A reveal's counts are sorted.
- The backup journal's index is outside the store's digest.

Two gaps in the checks were closed later. The digest omitted guests, join codes and reveals, and `RandomHistoryTest` generated no regrades, guests or messages. With them, 1,000 seeds found no difference between replicas.

## Lost answers

The simulation does not model held receipts, the queue delay or `hasUnresponsivePeer`, and its few connections rarely count as congested.
`experiments/reconnect-storm/congested-simulation.patch` enables them. It omits the pings that a held receipt omits, but does not delay the receipt.

| `LARGE_GATEWAYS` | Seeds | Failed |
|---|---|---|
| Unchanged | 2,000 from 500000 | 0 |
| With the patch | 1,000 from 500000 | 0 |
| And `-Dcongested=true` | 1,000 from 500000 | 0 |
| That with `-Dsimulation.kinds=PARTITION,KILL,CLIENT_PARTITION` | 1,000 from 600000 | 0 |
| With the patch and `-Dqueue=true`, a constant 700 ms | 600 from 700000 | 0 |
| Both properties, in the 32 wait scenarios | 10 each | 0 |

**The primary did not always outwait the 20 s without dials** of [change 6](reconnect-storms.md#design). The patch's `WaitSimulation.main` cuts the fastest player's node off for 65 s at the opening, and adds a second fault.
These are the seeds of 20 in which that player lost:

| Second fault, for 12 s | Room | `-Dunresponsive` | Small gateways | Large and congested |
|---|---|---|---|---|
| The other nodes are overloaded, or block clients | 2 players without standbys | true | 0 | 0 |
| The same | The same | false | 0 | 14 |
| The other nodes block clients | 12 players, slow link | true | 0 | 0 |
| The same | The same | false | 0 | 5 |
| The player's joins are held, and their standby stalls for good | 12 players, window of 30 s | true | 0 | 17 |
| The same | 12 players, window of 0.6 s | true | 20 | 20 |

So the design rests on the presumption of blocked joins. That is absent if the link was refused and did not time out, and for a player whose standby's probe has timed out.
The primary cannot learn of a congestion from a node that is cut off. Always waiting 37 s would charge that to each player who vanishes with a large node, so change 6 was [removed](reconnect-storms.md#removed-pings-of-a-congested-gateway-without-a-primary).

A replica keeps announced timeouts only in memory. One that has run for under 5 s lacks those of a failed gateway, which matters if no other gateway is large. This was not reproduced.

## Changed tests

| Change | Verdict |
|---|---|
| [The touch that stops a fling](../bugs/touch-that-stops-scroll.md) | Accepted by reading. The old case awaits several browser calls between its last check of the scroll and its touch. In the new one, a late touch is a tap and fails the test |
| `whole-quiz.spec.js` repeats a click | It hides a real lost click: the button can be enabled while `addAction` still awaits the previous submission's refresh. It is a known issue. Once the form stops awaiting that refresh, remove the retry |
| `host-results.spec.js` allows a badge before "tie" | Accepted: a loaded machine can flag the scripted player, and the tie is still checked |
| `RandomHistoryTest` skips the journal index | Accepted: the filter matches that one key, which no record reads |
| `LoadBalancingTest` expects a faster refill | It follows the design, but no longer bounds the pace from above |
| `Contender` counts a successor who left before any reply (697cfe9a) | Accepted, because the old rule failed a correct outcome. It is a narrow widening: the judgement under test is the only evidence of that answer's acceptance, so a refused one would pass. Reading the answer through the host API would close that. It has no unit test |
| The other entries of this range | Renamed fields, new arguments, and tests of the removed parser of choices |
| A drain cannot wait for a minted token | [The argument](scoped-keys.md#minted-tokens-and-drains) holds |

For a failed `LARGE_GATEWAYS` seed, `SeedRunner` printed a command that did not replay it. That is fixed.

# Verdicts on the known bugs of waits and evidence

These bugs were known in 0.5.0. "Impossible" means that another history gives the service the same observations and needs the opposite result.

## A slower player wins

| Bug | Verdict |
|---|---|
| Both connections of one player stall for over 2 s | **Fixed** up to `max_link_delay_ms`, 3 s: `EligibilitySweepTest`. **Impossible** beyond some deadline, because a vanished player sends the same bytes |
| A stall that is just large enough for an alarm is missed | **Fixed** by [the census](alarm-census.md) and [its count of ended silences](../bugs/stall-that-ends-during-the-census.md): `LongPingIntervalTest`, `WaitScenario.SMALL_STALL_OF_IDLE_PLAYERS`. By design, a node's sample can still miss a stall of exactly that size, under once in 100 times |
| A proxy delays or resets the new connections of a few players | **Fixed** from 8 players of a node, for 40 s: `PresumedFaultTest`. From 2, the winner is unverified. **Open** for one player, and after the 40 s: four expected failures in `KnownTimingIssuesTest`. No finite wait covers an unbounded delay. The runs with 65% packet loss were not repeated |
| One TCP connection stalls behind a balancer with WebSockets over HTTP/2 | **Open.** The browser puts both connections and every new one on that TCP connection, and a page cannot prevent it. The manual says to offer only HTTP/1.1. No test of this repository shows it |
| An outage of over 40 s with a failover or a single client | **Open.** The winner is never verified: `KnownTimingIssuesTest.lostPlayerIsAwaitedDuringAnOutageOfFiftySecondsAfterTheLastDeparture`. Only a ruling without a winner would avoid it, and a player's departure must not cause that |
| A node freezes while a stall holds a slow player's standby and new connections | **Fixed.** [Its cause](../bugs/lost-answers-in-rare-seeds.md) was a standby without a welcome: `WaitScenario.HELD_JOIN_BESIDE_A_STANDBY_WITHOUT_A_WELCOME`, `LongPingIntervalTest.clientOfAFrozenNodeIsAwaitedUntilItCanHaveNoticed` |
| A node's uplink and a player's standby stall together | **Fixed:** `WaitScenario.LAST_CONNECTION_OF_A_STALLED_NODE` |
| A proxy's close with 1000 unseats a client without `explicit_leave` | **Open**, by choice: that client's real leave is the same frame, and would then cost a wait and keep its seat. `KnownTimingIssuesTest.normalCloseOfOneConnectionByAProxyKeepsTheSeat`. The bundled clients are not affected |
| Rare seeds of the simulation lose an answer | **Fixed** for [the traced seeds](../bugs/lost-answers-in-rare-seeds.md) and [a reload during a reconnect](../bugs/reload-during-a-reconnect.md). **Open** where a cap ends a long outage, with an `unconfirmed` ruling. `GameSimulationTest` now withholds rulings |

## Times and evidence

| Bug | Verdict |
|---|---|
| Firefox with `resistFingerprinting` gets `exceeds_round_trip` | **Fixed** by a tolerance of 34 ms: `CoarseClockTest` |
| A page that missed the prompt is timed from the opening after a crash or on another device | **Impossible** there: a page that displayed the prompt and then lost its network [leaves the same trace](../bugs/reload-after-missed-prompt.md), and a timer from 0 would give its player free time. **Open**, without a test, after a leave or more than eight reloads |
| A hidden tab passes for a player who is loading another tab | **Open**, by choice, [before the new page's script runs](indistinguishable-times.md): otherwise every hidden tab holds its room for the whole window. Fixed from then on: `prompt-checkpoint.test.js` |
| A clock step between two pages changes the time | **Impossible** within the server's bounds, [without synchronized clocks](../bugs/backward-clock-step.md). **Open** if a node's failure loses the lower bound: the `todo` tests of `reloads.test.js` |
| An impossible time is accepted once every replica has lost the question's age | **Impossible.** No surviving clock has seen the opening, so an honest time and a false one look the same. The answer is flagged |
| `failover` is true on a healthy cluster, and a player's own outage is `pause_ms` | **Fixed** by [logged causes](prompt-delays-and-disturbances.md), and `PresumedFaultTest.ownOutageOfANodesOnlyPlayerIsNoPauseOfTheService` |
| An honest answer is flagged if a failover follows a slow opening or a queued prompt | **Fixed** [for both](prompt-delays-and-disturbances.md#two-false-flags-after-a-failover). **Open**, without a test, if no gateway that had the prompt survives |
| A cheater wins unflagged but unverified, with delayed pongs, a second token or a handoff | **Impossible:** [an honest slow link](indistinguishable-times.md) sends the same frames. `KnownLimitsTest`, `KnownTimingIssuesTest.spikeThatEndsJustBeforeTheAnswerExplainsNothing` |
| Honest winners are flagged or unverified | **Impossible** for a delay before the node's socket, and for a slow link in a close race: `KnownLimitsTest`. The delay between zones is now credited; the share of flags across regions was not measured again |

## No winner

| Bug | Verdict |
|---|---|
| A shard's last clients are lost together | **Open**: three expected failures in `KnownTimingIssuesTest`. A stall of every proxy sends the same bytes, so [a fix named slower winners](../bugs/players-alone-leave-no-winner.md#the-last-clients-lost-together), and was withdrawn |
| The only clients of the replicas' nodes vanish | **Open**, for the same reason. It has no test of its own |
| Repeated failovers reach the time limit | **Intended.** The service has itself kept the players out, so a ranking could be wrong: `LongWindowTest.repeatedFailoversEndAtTheLimit` |
| A disqualified bot leaves no winner if the humans are over 1 s slower | **Impossible** in buzzer mode: until the disqualification, the bot is a fast human, and the others have passed. `KnownTimingIssuesTest.playerOverOneSecondSlowerThanABotMayAnswer` |

## Long waits

| Bug | Verdict |
|---|---|
| Two clients feign an alarm | **Fixed** for clients that never answer a ping: `PresumedFaultTest.clientsThatNeverAnswerAPingHoldNoRoom`. **Open** for ones that answer once, on the primary's node: `KnownTimingIssuesTest.clientsThatKeepFallingSilentDoNotLengthenTheWaitForAnotherPlayer` |
| `real_departures_62k` has a p99 of 10.8 s | **Improved** to 6.6 to 6.8 s by the census, in three runs before the standby's timeout grew by 0.3 s. The aim of 3 s is missed, because a closed page may be [a reload on a slow link](eligible-answers.md) |
| `node_loss_30k` has a p99 of 10.9 s after the kill | **Open**, and [impossible with today's pings](eligible-answers.md#the-round-of-a-nodes-loss). `ReconnectBudgetTest` has the power loss as an expected failure |
| Small games wait 18 to 45 s | **Open.** Two who vanish together cost up to 16.3 s: `SmallGameSweepTest`. The waits of 44 s remain: `WaitScenario.LAST_CLIENT`, and `KnownTimingIssuesTest.pagesThatClosedAtOnceBeforeAFailoverAreAwaitedForAtMostTwoAllowances` |

# A reload counted toward a mass disconnect

**Found by** a model tester of [the wait for a stopped proxy](long-proxy-stop.md), in a game of four players. 0.3.0 ruled both cases after 5 s.

| Event | Result |
|---|---|
| One page closes and another reloads within 500 ms | A ruling after 17 s, or no winner if the others left meanwhile |
| Two pages reload together, return, and then all close 700 ms apart | A ruling after 45 s |

**Cause.** Two closes are a mass disconnect in a small shard, and nothing withdrew that. It also overwrote the cause of each
member's close, so a page that had reloaded counted as lost at its next close.

**Fix.** Membership is now a flag. A new session after a close frame clears the player's own. If it arrives within one join (4.6 s), that
close no longer counts. If only one member remains, their two allowances also run while no client is heard, so the question has a winner.
A later new session proves nothing about others, because users reload during an outage.

**Tests.** `CloseCauseTest.reload*` and `pagesThatReloadedTogetherAreNotLostAtTheirNextClose`.

**Cost.** If all but one of a stopped proxy's players reload and join within 4.6 s, and the proxy then stops again for over 16 s before
the last has joined, that player loses. The nodes observe the same as when one page closes, and the other reloads and then closes.

**Tried and undone.** Awaiting the remaining member for only one join ruled the first event after 7.1 s. But it named the slower
player after a single stop of a proxy, if the rival reloaded through another. So that wait of 17 s stays, as an expected failure.

## The cost removed

The rule for the one remaining member is gone, because [departures](departures-stop-the-wait.md) now give that question its winner, and
[current pages say that they close](closed-pages-counted-as-a-proxy.md). A new session only clears the player's own flag.
Test: `CloseCauseTest.playerIsAwaitedIfAProxyStopsAgainAfterItsOnlyOtherPlayerReloads`. If the last page then closes with 1001, the
question has no winner, where it could have had the wrong one.

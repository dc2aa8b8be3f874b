# A wait ended in a stall that no node had detected

- **Found by:** The [stress simulation of stalls](wait-after-a-silent-close.md).
- **Symptom:** Proxies stalled a slow player's join in the last seconds of their wait, and the room ruled without them.
- **Cause:** A node counted as hearing until a reply was overdue, which takes seconds if it has few connections. The clock stopped only from then.
- **Fix:** A reconnect wait, and the budget, end only once some client has completed a later round trip (`PathConfirmation`). The primary
  requests pings during a wait's last second, unless round trips are frequent anyway. When no client is heard, the stop counts from the last round trip.
- **Tests:** `BlockedJoinTest.playerIsAwaitedIfEveryNodeStallsJustBeforeTheAllowanceEnds` and `roundTripOnAnotherNodeEndsTheWaitPromptly`.
- **Cost:** Under 200 ms more for a lost player in that test. If the only other page freezes at the same time, the wait is 15 s.
  Rooms whose players all respond have no such wait. The reports need protocol version 4.

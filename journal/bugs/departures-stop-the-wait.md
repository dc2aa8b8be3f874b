# Players who left or froze took a small game's winner

- **Found by:** A model tester of small games, on real processes. 0.3.0 ruled each case after 5 s.
- **Symptom:** One player lost their network, and the others left while the question waited. It ended after 67 s without a winner.
  So did one in which two pages closed and the others froze.
- **Cause:** Reconnect waits stopped whenever no node heard a client, whatever the reason. A node whose pages were all frozen counted as
  hearing none, although their browsers answered control pings.
- **Fix:** Each node notes when it last heard a client, when one last *departed* (a leave, 4005, or a removal by the host), and when it last
  *lost* one (a silence, or any other end). Gateways report these times on the primary's clock. If the shard's last event is a departure,
  the waits run on. The times are those of reading, so a close that is held or replayed cannot overtake a later crash, which had
  [ruled this out](long-proxy-stop.md) before. Control pongs of frozen pages count as hearing for 2.5 s.
- **A mistake:** At first the departed player's own wait ran on too. In stress seed 93004791, the only page reloaded during a stall, became away,
  and missed a question. A closed page now stays present while no client is heard.
- **A second mistake:** A departure was dated at its close. In seed 95048528, two players left 0.6 s into a stall of every downlink, before they
  counted as silent, and rooms ruled without the others. It is now dated at its last answered ping, and a silence at its detection.
- **Considered:** Stopping the clock only while two players are missing. That names the slower winner if the rival leaves and the proxy then crashes.
- **Tests:** `DepartureTest`. On real processes the first case took 12.9 s, with the right winner, as when nobody leaves.
  `DisturbanceTest.roomWaitsWhileEveryRemainingConnectionIsAway` required the bug: it had the frozen page of [seed 30006511](rare-seeds.md) but
  not its stall. Its replacement has both.
- **Cost:** An outage that begins after the last departure is invisible.
  The missing player then gets only the ordinary wait. While a node runs 0.3.0, only departures from the primary's node count.
  If a connection is reset and all pages then close within 3 s, the question has a winner only after 23.5 s.
- **Still open:** If the shard's last event is a loss, or no round trip follows it, the nodes read the same as in a proxy's outage, so only "no winner" is never wrong.
  `KnownTimingIssuesTest` has a silence, a reset, 1001 and an early leave.

## An outage after the last departure

That cost was a wrong winner. The nodes read the same whether the lost player has gone or an outage keeps them away, so one rule serves both:

| Rule | The player has gone | An outage |
|---|---|---|
| Stop the wait | No winner, in plain use | Never wrong |
| Run on | A winner after 8 s | Wrong after 8 s |
| Presume an outage for a limited time (chosen) | A winner 43 s after the window | Wrong after that |

- **Fix.** `Presence.computeRemainingMicros` lengthens a wait by the time in which no client was heard, by at most 40 s, and only until 20 s before
  the wall-time limit. It never shortens one.
- **Tests.** `DepartureTest.lostPlayerWinsAfterAnOutageThatFollowsTheLastDeparture`. Three tests there and one in `CloseCauseTest` had the same
  inputs and required the short wait. They now require the same winner after the long one.
- **Cost.** On real processes, a question of 4 s took 47 s instead of 9.4. No player is connected then, so only the host waits.
- **Still open.** A longer outage.

## Others leave just after a loss

A departure counts only after a round trip that followed the loss, and the next ping could be 3 s away. The primary now requests pings when a player
disconnects during a question, which leaves about 0.2 s plus a round trip (`DepartureTest.leaveSoonAfterALossLeavesAWinner`).

A later loss in another room of the node also cancels a departure. That stays: it is what the crash of the node's proxy looks like.

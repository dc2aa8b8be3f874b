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

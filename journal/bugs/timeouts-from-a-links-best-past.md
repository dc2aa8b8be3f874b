# Timeouts that trusted a link's best past

**Found by** model testers on real processes, with four cases. In each, a slower player was the verified winner.

| Trigger | The room waited | The player needed |
|---|---|---|
| A handoff from 80 to 900 ms resets both connections, or the page reloads in it | 3.2 s | 3.6 s, or 6.3 s for the reload |
| A Java app calls `reconnect()` after a change from Wi-Fi to a 900 ms network | 2.2 s | 3.2 s |
| Both connections are reset, and the link is down for 2.7 s | 2.2 s | 2.8 s |
| An outage of 2.7 s starts just before the prompt | 2.3 s | 2.9 s |

**Cause.** The timeout after a close or two resets was 2 s plus 15 of the connection's *shortest* round trips, although the event that ends a connection often changes
the link. The timeout of a silence was 2 s, although an outage of up to `max_link_delay_ms` is promised.

**Fix.** No timeout depends on how fast a link was before. A silence is awaited for `max_link_delay_ms` and one round trip, which replaces three overlapping limits.
Every reset gets the reconnect allowance, which replaces two rules. An unloaded page gets 7.3 s, and an ended session at least 4.6 s.

**Test.** `EligibilitySweepTest` plays 3,354 combinations of event, link, start time and question with the real Java client. Before the fix, 303 of the 3,132 with one player's event or a kill lost the win.
It also showed a fifth trigger: a reset of only the main connection during an outage, after which the standby's silence cut the wait to 4.6 s.

**Cost.** A vanished player holds a short question for 3.0 s instead of 2.3 s, a closed page for 7.3 s instead of 2.2 s, and a crash for 8.2 s instead of 2.2 s.
[The decision](../decisions/eligible-answers.md) has the measurements.

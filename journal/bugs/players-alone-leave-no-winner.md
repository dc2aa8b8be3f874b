# Players alone could leave a question without a winner

**Found by** model testers on real processes. No node failed, and each question ended with `time_limit`.

| Trigger | Cause | Fix |
|---|---|---|
| One player falls silent, and the four who have answered lock their phones 1.5 s apart | The last losses look like an outage, which stops every timeout | If a client responded 1 s after each awaited player was lost, the outage does not explain that loss, and the time limit rules `unconfirmed`. The primary requests pings to learn that |
| The last client keeps joining, and answers no ping | A wait ended only after a later round trip, without a limit | It ends after 8.2 s without one, as `unconfirmed` |
| A player keeps reconnecting in a room with `max_link_delay_ms: 30000` | Their budget equaled the time limit | The two reconnect allowances in it are capped at 40 s |
| The last player leaves through an upgraded node, while the primary runs 0.4.0 | The node no longer reported departures, which that release needs | It reports them until protocol version 5 is in force |

During an outage, `listAwaitedPlayers` and `progress` also stated the stopped timeout, 8.2 s. They now state the time until the limit.

**Tests.** `PresumedFaultTest`. The mixed cluster has only its regression case, because the fault is in how 0.4.0 reads the report.

**Still open.** If the awaited player is lost within a second of the last of several clients, or is that last one, there is no winner. A stall of every proxy sends the same bytes, and there the brief forbids
a ranking without the faster player. `KnownTimingIssuesTest` has that case.

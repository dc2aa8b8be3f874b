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

## The last clients, lost together

That first fix left no winner if the awaited player was lost within a second of the last of several clients, or was that last one, or if the only clients of the replicas' nodes vanished.
A stall of every proxy sends the same bytes, so one of the two cases must get the other's ruling.

| Option | Verdict |
|---|---|
| Never rank | Five people in a pub get no winner, despite their receipts |
| Always rank at the time limit | An outage of a whole cluster would name thousands of doubtful winners |
| Rank if at most 7 players were cut off, and no node saw a mass loss | Built, and withdrawn: `experiments/last-clients/rank-a-party.patch` |

The third option gave such a party an `unconfirmed`, unverified winner. But if every proxy stalled the only 2 to 7 clients for over a minute, it named a slower player where there had been no winner:
12 rulings in 2,500 seeds with only stalls, partitions and resets. It passed only after a regression case was left out and the simulation's checker was widened.
A wrong winner is worse than none, and the host can close the question, so the first option stays.

**Still open.** The last clients who are lost together get no winner; `KnownTimingIssuesTest` has three such cases. The first row's rule can also name a slower, unverified winner after a stall of everybody,
if the awaited player was lost a second earlier: 3 of those 2,500 seeds.
It no longer applies if a node has reported a mass loss since then, as in seed 9704103: `OutageAfterALossTest`. Those 2,500 seeds were not run again.

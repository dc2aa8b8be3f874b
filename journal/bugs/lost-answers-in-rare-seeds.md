# Answers that the waiting policy lost in rare seeds

Three of 100,000 seeds, and one of a later 25,000, lost an eligible answer. All four still replayed on the commit where this work began. Any change of the pings
moves a seed's timing, so that it passes afterward proves nothing. Each cause therefore has a `WaitScenario` or a unit test.

| Seed | Cause | Fix | Its scenario failed, of 300 seeds |
|---|---|---|---|
| 6061137 | The server had admitted a standby whose welcome a stall held. Its timeout counted as proof, although the client could not promote it. The frozen node, which was blamed, did not matter | A standby proves nothing before its first frame | 61 |
| 7001113 | A node's uplink stalled. Once it had closed the other connections, the last one counted as alone, and its timeout ignored the alarm | A silence that an alarm has touched is never alone | 67 |
| 6078533 | A thread read an old pong after a pause of 12 s, and dated it to the read. The primary took that for the end of the outage | A round trip counts from its arrival | A unit test |
| 6047780 | One of two silent players reloaded, so only one seemed lost, and the outage was presumed for just 40 s | A page that closes a silent connection counts as lost | 300 |
| 8026170, 8144793 (1 in 30,000 and 1 in 60,000 later seeds) | The only connected client fell silent while the players of a node fault were still dialing | That is an outage, not a departure | 300 |

The last two fixes have a price. If the last players really vanish in that order, the question now has no winner after 63 s, where it had an unverified one after 40 s.

## A return just after the opening

A run with real departures refused one eligible player. Their network was down for 2.7 s without an `online` event, and the client noticed 2.1 s later, 957 ms after the opening.
The probes had timed out by then, and the room was ruled at 789 ms. The checker is right that this link delayed the question by under 1 s.

A question that opens within 8.2 s of such a silence now stays open for 1.1 s. Awaiting that player like a present one would hold a 10 s question for its whole window.
The rule that restarted probes at an opening then failed no scenario any more, and was deleted with the question numbers in two node messages.

## A standby that stalls after a reset

A model tester with the real SDK lost one of 288 faster players. On a 900 ms link, the main connection was reset, and the standby answered its probe and then stalled, with `promote` in flight.
That reply had ended the reconnect timeout, so the silence of one connection counted as a departure. A standby that falls silent without a main connection now starts a rejoin of 4.6 s.
Its scenario failed 20 of 20 seeds before.

## Fresh seeds

| Code | Seeds | Failures |
|---|---|---|
| dc58e5fa, just before its commit | 8,200,000 to 8,249,999 | 8236178 lost an answer: an outage of 85 s after the only client that had joined. That is the stated limit. The checker's exemption misses it, because it also counts connections in their handshake, and it was not widened |
| 1f1b3b4b, before its rebase | 8,300,000 to 8,399,999 | None |
| ff8d8559 | 8,400,000 to 8,459,999 | 8413067 lost an answer, and 8430421 and 8431726 showed `failover` without a fault |
| 579250fb, before its rebase | 48,000 further ones, and 16,000 with [large gateways](../decisions/reconnect-storms.md) | None |

So the target of none in 100,000 held once, and is **missed** over all four ranges: 2 in 274,000. In 8413067, a player on a congested link reloaded during a reconnect, so no byte reached
a node within 8.2 s, and the next question was ruled 0.9 s before their join. The two false `failover` marks are not traced.

### The release's ranges

| Code | Seeds | Failures |
|---|---|---|
| e9e603af | 5,000 each from 200,000,000, 200,010,000 and 200,020,000; 5,000 with large gateways from 201,000,000 | None |
| 87742044 | 100,000 from 210,000,000; 20,000 with large gateways from 211,000,000 | 210012470, 210050333 and 210098385 |
| abe55310, before its rebase | 100,000 from 220,000,000; 10,000 with large gateways from 221,000,000 | 220039822 |

| Seed | Cause | Outcome |
|---|---|---|
| 210012470 | The only client was stalled for 53 s, which is the stated limit. The checker ended that outage at a held welcome of a connection that the server had closed | The checker now needs a welcome on an open connection |
| 210050333 | The same limit, while a second client was in its handshake, as in 8236178 | The exemption was again not widened |
| 210098385 | An overload delayed the main prompt by 1.3 s. The standby's hold counted from the opening, so it got the cutoff frame at once, and a script won on it without a flag | **Fixed:** a standby's hold counts from its own prompt |
| 220039822 | The only two clients were stalled for 61 s. One reconnected while their gateway's thread was paused, and the gateway's next stream replayed only the other. Probably the primary therefore counted one lost player, and it presumed the outage for only 40 s | **Open**, and a known issue. The ruling was `unconfirmed` and had no winner |

So the target is **missed** by one seed in the last range. All three lost answers need a total outage of over 50 s, with at most two clients.

## What remains a limit

A [review](../decisions/review-of-shows-and-capacity-changes.md#limits) accepted the third and the last row, and the first for as many players as usually vanish. The others are known issues.

| Case | The history with the same observations |
|---|---|
| A stall of both connections of too few players for an alarm | They have gone |
| Both connections share one stalled HTTP/2 connection | That player has gone |
| Two of under 50 players vanish at once, and cost 18 s | A stall of their connections, which a regression case requires to be awaited |
| The only clients of the replicas' nodes vanish, and a question has no winner | Those nodes are unreachable, and a lost player knows no other endpoint |
| An outage of over 40 s after the last single client | That client has gone, and a regression case requires a winner then |

# Telling departures from a small stall

## Problem

The alarm of [the waiting policy](waiting-policy.md) was wrong in both directions. Counting silent connections against all of a node's missed stalls of up to 5%, because few
connections have been pinged when the first timeout ends. Commit 6bbd891b therefore also compared silences with the probes of a sliding 1.5 s window.
That moved the p99 of `real_departures_62k` from 2,474 to about 10,800 ms, and still missed 2 of 8 stalls of 3%.

## The false alarms

Nodes of a full-size run printed their counts every 100 ms. In an undisturbed round, one with 7,800 main connections had:

| Time after the prompts | Silences / probes in the window | Alarm |
|---|---|---|
| 1.4 s | 48 / 10,683 | No |
| 2.3 s | 36 / 1,131 | Yes |

Only 8 silences had begun in between. A probe was filed under the time of the gateway's last drain, which precedes its sending, and a silence under the sending itself.
So the burst's 7,338 probes left the window one bucket before the silences of its vanished players. The guess had been that pings which are awaited anew bias the sample.

A false alarm was also far dearer than its 1 s: every shard with a connection on that node gave its closed pages 8.2 s more.

## What a node can observe

A stall of some players' connections and the departure of the same players send the same bytes: none. Behind a proxy, TCP's acknowledgements do not differ either, and
the stalled clients dial only after 2.5 s or more. All that differs is how many fall silent together. So a threshold is unavoidable, and the question is how to know the count in time.

| Option | Verdict |
|---|---|
| Align the buckets | Removes this fault, but not its kind. A sample is noisy in both directions: of 1,500 probes, 3% are 45 ± 7 against a threshold of 32 |
| Ping every connection when one is silent | Exact, but a large node always has a silent one |
| Wait for a whole round of pings before each timeout | Exact, and free if all rooms open together. Otherwise a vanished player costs up to 5.5 s |
| **Raise the alarm only from the count, and use the sample only to end a wait early** | Chosen. An unlucky sample now costs tenths of a second, so the test can be strict |

`SilenceCensus` asks: if just enough connections for an alarm had stalled when this silence began, how many would the probes since then have found? The timeout may end if the node
has found 3 standard deviations fewer, or has probed every connection. `ProbeCoverage` counts connections, not probes, so repeated pings dilute nothing.
After a burst of prompts, the count is complete at once, and nothing is held.

## Wrong guesses

- The first version counted probes from 300 ms before the silence, because no ping follows the last prompts of a burst. Pings from before the stall then made a fifth of the sample,
  and a stall was missed in the second seed. Only prompts count early now.
- A held timeout ended as soon as the count reached the threshold, one tick before the clock recorded the alarm. That lost 56 of 300 runs.
- The hold ended after 5.5 s, the longest ping interval and a silence. Large gateways then began to ping every 8 to 10 s, and closed stalled connections before the count was complete.
  The hold now follows the node's interval, and so does the timeout after a frozen node, whose clients notice that much later.
- The alarm stopped the clock from the probe that completed the count. It must stop it from the first.

## Results

`WaitScenario.SMALL_STALL_OF_IDLE_PLAYERS` stalls 12 of a node's 500 players, exactly the threshold, while only one of them has a prompt.

| | The window | The census |
|---|---|---|
| Seeds of that scenario in which the stalled player lost | 102 of 300 | 1 of 300 |
| `workloads/small_stalls.json` on real processes: 8 stalls of 3%, 24,000 rulings, one run | None lost | None lost |

So the workload does not reproduce the 2 misses in 8, whose script is lost. Its main connections are spread evenly, and a player is lost only if both of their nodes miss the stall.

The p99 of `real_departures_62k` fell from 10,715 to 10,961 ms to 2,445 to 2,556 ms, in three runs each. `cuvette_62k` went from 1,872 to 1,879 ms to 1,878 to 1,889 ms.
Those commits differ in much else; with only the census, a local run of 23,400 players had 2,806 ms. One room waited 42 s in one run, which is not traced.

## One slow node held every shard

With 250,000 players on 32 nodes, some saturated, 102 rooms of a round waited 14 s or 42 to 44 s. Each had a vanished player. This explanation is from reading the code, and a
scenario reproduces it: an overloaded node's pongs are late, so it stays in alarm. Its standbys belong to every shard, and each alarm restarted those shards' reconnect timeouts, up to the cap of 40 s.

But a client dials the primary's node, and then the other replicas'. A silence alarm now restarts those timeouts only if it is on the primary's node, or no replica's node works.
The close of a silent standby no longer restarts one either. A vanished player with a connection on such a node still costs 11 to 19 s. Trusting the other connection's timeout
alone would give 2.3 s, and lose the answer if that connection has a stall of its own, as in seed 7001113.

## A vanished player whose standby was on a killed node

They still cost 11.2 s, which decides the p99 of `node_loss_30k`. Their main connection alone proves nothing, and a live client on a stalled one needs up to 9.7 s to notice and rejoin.
It would be back in about 6 s if it took the standby's reset as a reason to test the main connection, or to dial at once. Both add load from a third of all clients in the second
after a node's loss, when a saturated cluster already fails to recover, and neither helps if the node is frozen. Neither was built.

## Fewer verified winners

The cause was [prompt pacing](prompt-pacing.md#cost), as a later comparison showed. Margins in these rooms are a few ms, so a winner on fiber is verified only with a prompt delay of under about 33 ms.

| Run | Verified |
|---|---|
| 0.4.0, `cuvette_62k`, 4 nodes | 59, 42 and 55% |
| aaf30bce, `departures_62k` with `--standby off`, 4 nodes | 53% |
| aaf30bce, `cuvette_62k`, 8 nodes | 50% |
| Just before c2bcd51c, which spreads a burst's prompts, `departures_62k` | 47% |
| 93537539, `departures_62k` | 40, 41 and 42% |
| 93537539, `cuvette_62k`, alternating with the first row | 36, 37 and 32% |

Standbys explain little. Nor did the real delay grow: 5 to 9% of fiber winners read their prompt over 33 ms after their room's first, against 3 to 10% with 0.4.0, and over 99% of rooms were on one node.
So the server's bound has become looser. An untested guess: a room with players on two event loops gets no exclusive time in `PromptedGateways`, so its prompts' whole wait in the queue counts.

## May a winner be verified if a player was dropped?

Yes, still. `winner_verified` says that the winner's own time needs no trust. No finite wait proves that a silent player has no faster answer: 0.4.0 dropped them after 11 s.
Withholding it whenever a player timed out would take it from about half of the rooms of `departures_62k`, and any player could deny it to the winner with a second token that falls silent.
The ruling's `missing_count` and a later `late_winner` event state that doubt.

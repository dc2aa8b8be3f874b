# One clock that stops in doubt

## Problem

Release 0.1.0 charged a player with wall time and subtracted each outage that it recognized. Every other outage gave the
win to the wrong player: after a graceful restart the slower fiber player won 14 of 16 rooms, and a 12 s proxy stall left
30 of 30 rooms without a winner. The same arithmetic let a page script report 150 ms after 2.5 s and win 6 of 6 times
without a flag, because its token bucket refilled on every rejoin.

## Decision

In doubt, wait and accept. Then flag each rank that rests on unexplained time, without any credit.

- `PathClock` holds stopped intervals, and has a parent. A timer stores only its start. When it fires, it asks how much
  time has run and is scheduled again for the rest, so a disturbance can be recorded after the fact and no timer is visited.
- A gateway times its connections, and the primary only the reconnect waits. A join does not end such a wait; a later
  frame does. That replaced the logged `hedged` mark and three rules for replayed joins.
- `SilenceMonitor` decides for a whole node, because one event loop may have a handful of connections.
- Pacing is at the gateway. Holding the opening at the primary was considered and not built: it needs feedback over the
  network, and host requests time out. A queued prompt starts no timer, and each player has at most one.
- Replicas send clock readings that the primary logs ahead of an opening. Deriving the bound from Raft heartbeats is
  unsound: a paused follower reads two heartbeats at once, and would refuse honest answers.

The model has fewer mechanisms, but the code did not shrink. The gateway, primary, timing, presence, round and stream
packages went from 4,645 to 6,548 lines, which includes spectators, judgements and bans.

## What failed on the way

| First version | What showed it | Change |
|---|---|---|
| Usual round trip = median of 3 control pings | Unflagged false wins in 32 of 3,000 simulation seeds: two spikes raise it | The minimum over six periods of 10 s |
| The minimum of a new connection's first samples | 8 of 4,000 seeds | At most 60 ms until 3 samples span 2.5 s. The price: a steady 900 ms link can be flagged in those seconds |
| A sample's lower bound during a pause | A 900 ms link measured 193 ms, and an honest win was flagged | Such samples are discarded |
| Only a count of silent connections detects a partial stall | A stall of 20% of 2,000 idle connections was missed | Also the share of recent pings that became overdue |
| A silence always stops the clock | Two clients that delay their pongs held rooms to the wall-time limit | A pong to a ping from after the deadline ends the wait |
| A frozen tab counts as a silent path | A lone frozen tab cost 25 s | A timely control pong ends the doubt |
| A flat reconnect allowance of 7 s | 900 ms players lost answers when their next endpoint had failed too | 4 s more after another endpoint failure |
| Flag an inherited age that is uncertain by 750 ms | Honest answers were flagged after one fault in 57 of 100,000 seeds | Removed; a new primary starts from the logged readings |
| 4 s more after a partial stall and another failure | The seed that suggested it still failed | Removed |
| 16 accepts in an iteration, and a pause of 200 ms | `overload.json`: the queue outlasted the clients' join timeout, so only abandoned connections were accepted. Two runs had 47,444 and 135,728 reconnections, and 69 and 172 rulings at the time limit | 256 accepts while the queue lasts, a growing slice for joins, half as many pings (not measured separately): 2,010 reconnections, none at the limit, p99 wait 27 s |

A shorter wait for a player who never acknowledged the prompt was rejected without a trial: a stall can hold the
acknowledgement and end just after the answer is sent, so an eligible answer still takes until the cutoff plus 1 s. A floor of
500 ms lowers the p99 wait on handoffs from 1,029 to 562 ms, but refuses 19 eligible answers in 19,200 rulings on the traces.

## Results

In virtual time, on seeds 7101 and 7102, which nothing was tuned on at that point:

| Workload | Wait mean / p99, ms | Mean / oracle's | Mobile answers refused | Honest winners flagged |
|---|---|---|---|---|
| `fairness_10k` | 220 / 1,029 | 1.33 | 0 | 0.8% |
| `traces_10k` | 192 / 2,258 | 1.83 | 0.33% | 0.9% |

Three nodes and the generator on 8 cores of a 32-core machine with a load average of 45 to 380. No run's latencies are
valid, since the generator's p99 lag was above 10 ms, and its lag counts as unexplained delay. The runs are in time order.

| Workload, seed | Wait mean / p99, ms | Mean / oracle's | Mobile answers refused | Honest winners flagged |
|---|---|---|---|---|
| `fairness_10k`, 101 | 227 / 1,368 | 1.44 | 0 | 3.5% |
| `traces_10k`, 102 | 302 / 3,031 | 3.03 | 0.38% | 12.6% |
| `quiz_10s_20k`, 112 | 127 / 524 | 1.21 | 0 | 4.6% |
| `fairness_10k`, 101 | 231 / 1,673 | 1.46 | 0 | 4.0% |
| `traces_10k`, 7102 | 227 / 2,873 | 2.28 | 0.26% | 8.5% |
| `fairness_10k`, 7101 | 229 / 1,030 | 1.38 | | 1.0% |
| `quiz_10s_20k`, 7112 | 151 / 528 | 1.48 | 0 | 8.2% |
| `traces_10k`, 7102, with up to 25 ms of mean jitter in the usual round trip | 213 / 2,820 | 2.12 | 0.25% | 3.6% |
| `fairness_10k`, 101, likewise, at a load average of 20 | 217 / 1,036 | 1.37 | 0 | 0.9% |

No run had a wrong winner. The first `traces_10k` run on seed 7102 failed for one answer that was refused after the
generator itself had delayed it.

## The last lost answers

A first run of 100,000 simulation seeds lost 19 of 4.5 million eligible answers. The first four changes below left 2, then 0
failing seeds. The last two came from runs on real nodes.

| Cause | Change |
|---|---|
| A primary that had restarted withheld the prompt from a reloaded page | It sends the prompt, and the answer is flagged. A wall-clock age was rejected, because no decision may use one |
| Successive reconnects each met another failure | The wait grows by 4 s for one known failure, and by 11 s for several |
| A join waited at a gateway without a stream | Its repeated probes are a disturbance |
| A stall ended before a ping was overdue | Such a ping forbids the refusal for delay |
| A rejoin through two cut-off endpoints was awaited, and then refused for its delay | Delay refuses no answer after a reconnect |
| A 900 ms player met three cut-off endpoints in turn, for 15.3 s | A lost stream counts as several failures |

The price falls on a room whose player never returns: about 12 s after a failover, and 21 s after the loss of a gateway.

That zero was on the seeds that had guided the fixes. A change to the simulated players then altered every trace, and
12 of 100,000 seeds fail on the same rules plus the last two changes:

| Seeds | Failure |
|---|---|
| 42862 | Lost: the client abandoned its connection and first tried a node without power. Its answer came 0.26 s after the ruling. A known failure extended a silent player's wait only after 7 s of silence |
| 1304 | Lost: the client abandoned its connection, and its join was queued at an overloaded node until 0.18 s after the ruling. A gateway reports queued joins only on its streams, and no overloaded gateway had one to this shard |
| 37537 | Lost: a congested player twice met the former primary, which was cut off, and joined 0.76 s after the ruling. The new primary counted the failover as one failure, and waited 11.5 s |
| 93317 | Lost: three nodes failed within 4 s, before the term began, and a 900 ms player joined 0.99 s after the ruling. The new primary again counted one failure |
| 96488 | Lost: a stall held 2 of a node's 16 connections for 2.4 s. The node reported normal reception until 0.57 s after the ruling, so the player counted as a lone silent one |
| 23871, 54688 | A delay estimate of 19.5 and 9.8 s on a mobile link, after several pauses. The allowance is capped by `max_link_delay_ms`. The sample that caused it was not identified |
| 15822 | A delay estimate beyond the checker's bound; not diagnosed |
| 21432 | A missing ruling frame: the player vanished 4 ms after reading the receipt and 0.77 s after the ruling, and returned three rulings later |
| 27975 | A missing frame; not diagnosed |
| 82466, 82585 | `unverified_round_trip` without a full restart: the primary lost power for under 70 ms and was elected again. Its new clock has no reading from before the opening |

Two changes are in `experiments/longer-failover-wait`. They are not adopted, because they lengthen waits after every failover,
leave two causes, and have run on only 3,200 seeds:

| Change | Evidence in the trace | Price |
|---|---|---|
| A new primary assumes several failures | In 37537 and 93317 the player joins on the same connection as before, within 0.1 s of the same time, and the question is still open | A player who never returns costs 18.5 s after a failover, up from 11.5 s |
| A silence within 20 s of a node failure gets one join timeout | 42862 is identical up to the former ruling, and the answer is accepted 0.21 s later | 4 s from the deadline, or from the away timeout if that follows |

Mass disconnects and partial silences do not trigger the second rule, because clients alone can cause them.

Seed 1304 passes under the second rule only because a node had failed 9 s earlier. Its cause remains: a gateway would have to
report queued joins to shards for which it has no stream. Seed 96488 still fails: accepting its answer needs a longer wait
for a lone silent player, or an earlier detection of small stalls. Seeds 15822 and 27975 pass, with no evidence that their causes are gone.

Open: a delayed join of an older session can still evict a newer one. Ordering sessions needs a counter from the client.

## A slow join

The promise check found a winner on a steady 900 ms link flagged, in a question that opened within 1.5 s of the welcome: too few
round trips had confirmed the link. The join now counts as one of them. The price, found by reading the code: a script that
delays its own join can have a spike confirmed as its link after 1.6 s. Its win is then unflagged, though never verified.

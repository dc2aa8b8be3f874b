# One reconnect policy for both player clients

The policy itself is in [scenarios/reconnect](../../scenarios/reconnect/README.md). Trials are on one shared 32-core machine
with 3 nodes; a "900 ms link" charges 3 round trips for a handshake and one for the join.

## Problems before 0.2.0

The browser SDK and the Java client had separate policies, and the load tests exercised only Java's. The SDK's lost wins:

| Fault | Cause |
|---|---|
| A paused node behind one proxy address: wrong winner 4 of 4 | The hedge went to the same node, and the browser queued later handshakes behind it for 7 s |
| Firefox rejoined up to 20 s after an outage | It delays a handshake by 200 to 400 ms times 1.5 for each earlier failure, up to 60 s (`FailDelay` in its WebSocket channel). Chromium's throttler adds up to 5 s |
| All nodes paused for 8.5 s: wrong winners in the next question | Probably that connections were closed after 6 s of silence, although they would have resumed. Not isolated |

## Decisions

| Question | Options | Choice |
|---|---|---|
| What to probe | `/readyz`; the endpoint's own URL | Its own URL, since a proxy may forward nothing else |
| When to probe | Before every dial (2.7 s more on a 900 ms link); after one failure; after three | Three; see below |
| A page's CSP blocks probes | Detect it; dial without a probe at doubling intervals | The latter. A blocked probe looks like a refused connection, and doubling outgrows Firefox's 1.5 |
| Which node is behind a load balancer | Guess; ask | `welcome.endpoint` names it. Without the field, the proxy trial still passes through the probes, in 3.0 s against 1.9 s with it and the newer nginx file |
| When to close a silent connection | After a timeout; when its slot is needed or another is proved | The latter |

## A wrong guess: one handshake at a time

The first version held at most one handshake, and probed after one failure. That suits a browser behind one address, but on
a 900 ms link a hung first dial cost the join timeout (4 to 8 s), a probe (2.7 s) and a join (3.6 s), beyond the reconnect
allowance. The simulation found it. Racing another endpoint after 1 s, probing only from the third failure, and doubling
the timeout less often cut the seeds with a refused eligible answer from 12 to 3 of 6,000. The three changes were measured
only together. The cost: a handshake that takes over 1 s, on a slow link or an overloaded node, starts up to two more.

## Results

| Trial | Result |
|---|---|
| Paused node behind nginx, Chromium | The faster player wins; rejoined 1.9 s after the pause |
| 40 s outage, Firefox | Rejoined 0.8, 0.9 and 1.1 s after the recovery |
| All nodes paused for 8.5 s and 20 s, 15 and 900 ms links | 240 of 240 questions won by the faster player, in each of 3 runs |
| Reload on a 900 ms link, page loads of 0 to 5.5 s | 5 of 5 answered. Before the server's clock changed, 1 of 5, with the same client |

## Standby connection

Median time from opening to ruling, in 30 rooms a mode, with a 900 ms player whose node fails 400 ms after the opening. The
three runs are on successive commits. Every winner was right.

| Fault | `off`, ms | `slow_links`, ms |
|---|---|---|
| SIGKILL | 5,050, 5,023, 5,105 | 1,296, 1,335, 1,403 |
| SIGSTOP | 6,467, 6,433, 6,490 | 2,427, 2,255, 2,357 |

A standby receives every prompt and ruling and sends every answer, so it doubles a player's cost in a burst. These trials
did not measure that.

## One attempt to each endpoint

The policy above had eleven rules, and its duration depended on how many endpoints had failed, which the server had to guess.
Since 0.3.0 a client dials them all within 1 s. A prototype did only that; these cases needed more.

| Case | The prototype | Choice |
|---|---|---|
| A first join or a move on a 900 ms link | A handshake on every node, and the player lands anywhere | The first endpoint alone for 4 s. A hung first endpoint now costs a first join 4 s, not 1 s |
| A reset connection | The least recently used endpoint, which is not the primary | The same endpoint first; the oldest healthy connection survives |
| The limit of 3 connections | 4,529 evictions in 1,500 simulation seeds | A limit of 12: 12 evictions in 2,000 seeds. Closing the other joins at the first welcome could loop for ever against a primary that evicts the first |
| An outage | 1.3 dials a second for each endpoint | Backoff up to 2 s. 3 s would exceed the allowance for a browser that probes on a 900 ms link |
| One load-balancer URL | A paused node holds the only attempt for 8 s | A timeout from the last join's duration |
| Browsers behind one address | Handshakes run in sequence, so a failed one costs 2.7 s | nginx passes it to another node. Chromium on a 900 ms link rejoined 4.1 s after SIGKILL and 5.5 s after SIGSTOP, in one run each |
| OkHttp with an unreachable first address | Each attempt ends before OkHttp tries the second | One call for each address, 250 ms apart: a join in 0.6 s. A short connect timeout would add its length to every reconnect |

The nginx test first lost both answers: no handshake finished in 8 s. It passed once Chromium accepted the certificate without
an error. Apparently Chromium opens a new connection after an overridden error, which then queues behind the other attempts.

## A closed page's delayed join

| Option | Consequence |
|---|---|
| Session times from the client | Needs new clients, and comparable clocks on two devices |
| A ping before replacing a session | Exact, but adds a round trip to a reload during a fault |
| Compare the connections' ages, and end the older session | A join's delay between nodes could end the newer one |
| The same, but close with 4002 | Chosen. A page that still runs joins again, so a wrong refusal costs one reconnect |

The first version counted a join's delay between nodes as a later handshake, and a new primary accepted whichever join came
first. Both could evict the reloaded page. Now each packet of the primary carries a clock reading, from which the gateway states
the earliest time of the handshake, and a join that may be older is refused. The simulation no longer excuses any eviction.

A new primary needs the latest time at which an inherited session can have joined. Its takeover was too late a bound: every
reload during an outage was refused once, 12,115 refusals in 4,000 seeds of node faults. It uses the last seat record instead.

## A reload with a silent first endpoint

A reload counted as a first join, and so waited 4 s. Dropping the preference for all joins would triple a slow link's
handshakes when a show starts. So only a known return drops it: the SDK looks for the stored seat of the token's player. Without
storage, a reload still waited 4 s and lost answers, so now only a known first join keeps the preference ([rare-seeds.md](../bugs/rare-seeds.md)).

## The probe followed readiness

`GET /v1/play` was an alias of `/readyz`, which fails during the warm-up. After a restart, browsers therefore dialed up to 6 s
late while their allowance ran. The route now reports the condition under which that allowance runs.

## The price for slow links

`workloads/slow_link_failover.json`, with three nodes and the generator on five cores of a busy Xeon. Each figure is one run's
median of `ruling_wait_p50_ms` in round 2, over the 30 rooms that the killed node led in round 1.

| Nodes and generator | Wait (s) |
|---|---|
| Release 0.2.0 | 4.09, 4.09, 4.10 |
| 0f8d406 | 4.57, 4.60, 4.61 |
| d614b1c | 4.60, 4.60, 4.61 |
| 0f8d406 with the Java client's `STAGGER_SPAN_MICROS` set to 0 | 4.05 |
| 0f8d406 with `--standby slow_links` | 0.94, 1.47, 2.81 |

So these rooms wait 0.5 s longer than in 0.2.0, which is the gap between a slow client's dials of three endpoints. Dialing all at
once removes it, but makes every reconnect open a connection to each endpoint; that was not measured in a mass reconnect.
A slow client now dials only its first two endpoints together, which gives the same gain and no further connection. A fast client
whose first handshake was queued does that too, so a refusal no longer starts a third dial while its second is in flight.
The spread with a standby connection is unexplained.

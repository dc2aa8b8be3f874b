# The deadline policy

**Problem.** A deadline for the median link refuses 6% of mobile answers; one for the worst link costs every room 800 ms.
The starting design closes on evidence, and gives a silent player 1.5 times a decaying peak, within 1.2 to 3 s.

## Prior work

We read the abstracts of Sync-MS (ICNP 2002) and of Guo et al. (NetGames 2003), which order actions fairly without
synchronized clocks, and the source of DBO's simulation, which releases an order once every participant has acknowledged
a later point. Our passes play the part of those acknowledgements. That simulation's ordering code has no silent
participant, and silent players are what this entry is about.

## Method

`fairbuzz fairness policies` plays the load generator's draws in virtual time; the full tables are at the end. The model
has no hedging, reconnects or server cost, and counts an answer as eligible by its own delay alone, even after an outage.
It predicted the cluster well: an oracle mean of 159 ms in both, and 0.368% against 0.385% refused on the traces.
Parameters were tuned on populations 1 to 4 of the 10, and all use the same three traces.

## Estimators

Wrong guess: that a better predictor would allow a lower floor. Without the floor every estimator refuses over 0.5% of
mobile answers on `fairness_10k`, because a handoff comes without warning. With it, none refuses any. So the estimator
only decides who gets *more* than the floor. The useful signal on real links is not the size of the last spike but that
there was one: small spikes accompany stalls of seconds.

| Estimator | Mean wait on `fairness_10k`, ms | Refused on `traces_10k` |
|---|---|---|
| None, always the floor | 221 | 0.511% |
| Mean + 4 deviations | 222 | 0.404% |
| 1.5 x decaying peak (starting design) | 222 | 0.360% |
| Two-state handoff model | 223 | 0.350% |
| Decaying quantile histogram | 224 | 0.348% |
| Peak with an amplified spike term | 227 | 0.329% |
| **The same, with the rule for unstable links (chosen)** | **227** | **0.307%** |
| None, always the cap | 331 | 0.320% |
| Oracle | 163 | 0.303% |

The spike term removes over half of the starting design's avoidable refusals for 5 ms, and needs one more field.

The first tuning (30 s half-life toward zero, gain 24 above 50 ms) refused as few, but kept every link with an ordinary
handoff at the cap for over a minute: a mean of 232 against 228 ms. The price of any high gain is that a client's own lag
in acknowledging a display looks like a spike. That costs time only if the player then vanishes.

## Vanished or stalled

Both are silent, so each rule is a bet on which is likelier.

| Rule | Gain on `fairness_10k` | Cost | Decision |
|---|---|---|---|
| No window for a player who is silent since the prompt | Mean 227 to 192 ms, p99 1,206 to 637 | 25 eligible answers refused on the traces | Rejected |
| No floor for a link that was always under 40 ms | Mean 187 ms, and the oracle's median | 53 refused: 5G at 16 ms looks like fiber | Rejected |
| A floor of 500 ms | Mean 190 ms, p99 539 | 54 refused | Left to the room's setting |
| The cap for a player who has sent any frame since the prompt | None | None | Rejected: the spike term covers it |
| Away only after 15 s if the allowance is the cap | None; 0.329% to 0.316% refused on the traces | Mean wait on the traces 204 to 260 ms | Rejected |

The first three look free on the synthetic links. Only the traces show their cost.

## Unstable links

With the spike term alone, the cluster refused 0.366 to 0.375% of mobile answers on `traces_10k`, against a goal of 0.35%.
In one run 229 of the 251 refused answers had been delayed beyond the cap. Most of the other 22 came from players who
became away during a 5 to 14 s stall, and whose link recovered just as a question opened.

Wrong guess: that the size of the last spike tells which silent player will return. It does the opposite. A 900 ms handoff
keeps the allowance at the cap for 19 s, and the 100 ms ripples of the link that really stalls do so for 3 s. The
*frequency* of rises separates them. The model, on the population that `load` plays:

| Rule | Refused on the traces | Mean wait there, ms | Mean wait on `fairness_10k`, ms |
|---|---|---|---|
| Spike term alone | 0.368% | 211 | 220 |
| A prompt restarts the away timeout of a present player | 0.356% | 227 | 220 |
| The same, and an unanswered ping counts as a spike | 0.355% | 234 | 220 |
| The same, for everybody who was silent for under 12 s | 0.340% | 624 | 497 |
| 3 rises of 25 ms in 16 probes give the cap; a prompt restarts the away timeout | 0.352% | 236 | 220 |
| 3 rises of 25 ms in 16 probes give the cap and a 12 s away timeout | 0.343% | 289 | 222 |
| The same, without rises over 300 ms | 0.346% | 274 | 220 |
| **The same for 3 changes of 20 to 300 ms, in either direction (chosen)** | **0.340%** | **371** | **220** |
| Oracle | 0.336% | 101 | 158 |

We first chose the rises. On the cluster they refused 0.345% on a busy machine, but 0.359% on a quiet one. They also marked
links that merely hand off often, which is the probable cause of the mean wait on `single_room_100k` rising from 0.6 s to
between 1.2 and 2.0 s; that workload was not repeated. The chosen rule gave 0.343%, 0.347% and 0.344% in three valid runs.

The thresholds were picked from 21 settings on that one population. Over all ten, the rule removes over four fifths of the
avoidable refusals, and raises the mean wait on the traces from 204 to 353 ms; the median stays. Rooms pay when a player on an
unstable link vanishes. All populations share one rural trace, which holds nearly every refusal, so other networks may differ.

## Probe rate

A probe is one write and one read. From no periodic probes to one every 2 s, refusals on the traces fall from 0.364% to
0.307%. Faster probing was slightly worse, and at 4 a second the median wait on `fairness_10k` rose from 68 to 82 ms: in
this link model a frame queues behind a probe that was sent during a handoff. The interval stays at 2 s.

## The median wait

The goal is a median wait within 15 ms of the oracle's; the first runs were 25 to 27 ms away. The wait has clusters near 55 and 85 ms with almost nothing
between them, and rooms with a vanished player (6%) push the median to the edge of that gap. Replaying a run's history with
no service cost gave 55, 59, 73 and 82 ms at the 49th to 52nd percentiles. So the measured service lag (median 7 ms, p99
30 ms) moves the median by much more than its size. Over ten populations, even the costless model is 13 ms from the oracle.
Four valid runs on 5b1df3a gave gaps of 12, 17, 18 and 23 ms.
Separate server and generator machines, about 4 ms apart, gave gaps of 32 and 21 ms on an earlier build. With the service lag at 4 ms (p99 8 to
10 ms) and the nodes on their own cores, three runs gave 10, 11 and 11 ms. On shared cores an intermediate build gave 22 ms.

# Full results

Each variant differs from Fairbuzz only as its name says, except that the estimator and floor variants also lack the rule
for unstable links.

## fairness_10k, 38400 rulings

| Policy | Wait mean / p50 / p99, ms | Unfair rulings | Wrong winners | Mobile answers refused | Eligible answers refused | Probes per player and minute |
|---|---|---|---|---|---|---|
| Arrival order | 0 / 0 / 0 | 100.00% | 11143 | 99.981% | 2207479 | 24.2 |
| 300 ms after the first buzz | 2 / 0 / 33 | 97.38% | 311 | 15.659% | 161395 | 24.2 |
| Fixed: median RTT | 11 / 0 / 95 | 67.02% | 311 | 6.266% | 42168 | 24.2 |
| Fixed: worst RTT | 809 / 876 / 990 | 0.78% | 6 | 0.051% | 345 | 24.2 |
| Fairbuzz | 227 / 68 / 1206 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| Oracle | 163 / 55 / 502 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| No estimator, always 1,200 ms | 221 / 68 / 1201 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| No estimator, always 3,000 ms | 331 / 68 / 3002 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| Mean + 4 deviations | 222 / 68 / 1201 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| 1.5 x decaying peak | 222 / 68 / 1201 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| Quantile histogram | 224 / 68 / 1232 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| Two-state model | 223 / 68 / 1221 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| Peak with a spike term | 227 / 68 / 1206 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| No floor: mean + 4 deviations | 119 / 53 / 501 | 13.38% | 85 | 0.826% | 5546 | 24.2 |
| No floor: 1.5 x decaying peak | 135 / 54 / 503 | 9.52% | 57 | 0.578% | 3882 | 24.2 |
| No floor: quantile histogram | 141 / 54 / 602 | 8.93% | 53 | 0.543% | 3644 | 24.2 |
| No floor: two-state model | 139 / 54 / 573 | 9.07% | 53 | 0.552% | 3702 | 24.2 |
| No floor | 128 / 53 / 502 | 13.09% | 76 | 0.809% | 5430 | 24.2 |
| Floor of 500 ms | 190 / 68 / 539 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| Floor of 1,000 ms | 216 / 68 / 1006 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| No window for a silent player | 192 / 68 / 637 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| No floor for a fast link | 187 / 55 / 1166 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| 3,000 ms for a responsive player | 228 / 68 / 1206 | 0.00% | 0 | 0.000% | 0 | 24.2 |
| Probe every 0.25 s | 232 / 82 / 1207 | 0.00% | 0 | 0.000% | 0 | 240.2 |
| Probe every 1.0 s | 228 / 70 / 1207 | 0.00% | 0 | 0.000% | 0 | 60.2 |
| Probe every 5.0 s | 226 / 68 / 1203 | 0.00% | 0 | 0.000% | 0 | 12.2 |
| Probe every 20.0 s | 225 / 68 / 1202 | 0.00% | 0 | 0.000% | 0 | 0.2 |

## traces_10k, 38400 rulings

| Policy | Wait mean / p50 / p99, ms | Unfair rulings | Wrong winners | Mobile answers refused | Eligible answers refused | Probes per player and minute |
|---|---|---|---|---|---|---|
| Arrival order | 4 / 0 / 0 | 100.00% | 7651 | 99.276% | 2204554 | 24.2 |
| 300 ms after the first buzz | 5 / 0 / 29 | 95.96% | 139 | 12.218% | 137967 | 24.2 |
| Fixed: median RTT | 18 / 12 / 93 | 51.46% | 130 | 4.024% | 22921 | 24.2 |
| Fixed: worst RTT | 1578 / 1447 / 3041 | 7.10% | 37 | 0.419% | 232 | 24.2 |
| Fairbuzz | 353 / 52 / 3008 | 5.21% | 34 | 0.307% | 0 | 24.2 |
| Oracle | 102 / 50 / 956 | 5.15% | 34 | 0.303% | 0 | 24.2 |
| No estimator, always 1,200 ms | 167 / 51 / 1220 | 8.57% | 58 | 0.511% | 0 | 24.2 |
| No estimator, always 3,000 ms | 311 / 51 / 3014 | 5.43% | 36 | 0.320% | 0 | 24.2 |
| Mean + 4 deviations | 186 / 51 / 1285 | 6.84% | 48 | 0.404% | 0 | 24.2 |
| 1.5 x decaying peak | 192 / 51 / 1605 | 6.12% | 40 | 0.360% | 0 | 24.2 |
| Quantile histogram | 198 / 51 / 2306 | 5.90% | 39 | 0.348% | 0 | 24.2 |
| Two-state model | 197 / 51 / 2234 | 5.95% | 40 | 0.350% | 0 | 24.2 |
| Peak with a spike term | 204 / 51 / 2805 | 5.59% | 37 | 0.329% | 0 | 24.2 |
| No floor: mean + 4 deviations | 108 / 50 / 1158 | 9.50% | 61 | 0.563% | 396 | 24.2 |
| No floor: 1.5 x decaying peak | 120 / 51 / 1384 | 8.07% | 47 | 0.476% | 337 | 24.2 |
| No floor: quantile histogram | 133 / 51 / 2250 | 7.32% | 44 | 0.432% | 244 | 24.2 |
| No floor: two-state model | 130 / 51 / 2103 | 7.48% | 45 | 0.442% | 286 | 24.2 |
| No floor | 141 / 51 / 2686 | 6.66% | 40 | 0.392% | 224 | 24.2 |
| Floor of 500 ms | 163 / 51 / 2725 | 6.21% | 38 | 0.366% | 54 | 24.2 |
| Floor of 1,000 ms | 192 / 51 / 2748 | 5.75% | 38 | 0.339% | 0 | 24.2 |
| No window for a silent player | 295 / 52 / 2947 | 5.27% | 34 | 0.310% | 6 | 24.2 |
| No floor for a fast link | 307 / 52 / 3008 | 5.34% | 34 | 0.314% | 49 | 24.2 |
| 3,000 ms for a responsive player | 353 / 52 / 3008 | 5.21% | 34 | 0.307% | 0 | 24.2 |
| Probe every 0.25 s | 218 / 52 / 2783 | 5.60% | 36 | 0.329% | 0 | 240.2 |
| Probe every 1.0 s | 354 / 52 / 3010 | 5.24% | 34 | 0.308% | 0 | 60.2 |
| Probe every 5.0 s | 330 / 52 / 3002 | 5.32% | 36 | 0.313% | 0 | 12.2 |
| Probe every 20.0 s | 244 / 51 / 3000 | 6.20% | 43 | 0.364% | 0 | 0.2 |

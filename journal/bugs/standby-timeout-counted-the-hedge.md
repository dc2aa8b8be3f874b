# A standby's timeout counted the time before its probe

- **Found by** a model tester on real processes, for slow links. Fast links stayed open, because the fix costs time.
- **Symptom.** A proxy stalled the fastest player's main connection, and their link then had an outage of 2.7 to 3 s. A slower player was the verified winner: 21 of 216 cases of the sweep.
- **Cause.** On a fast link, the standby's silence was dated back by the hedge delay of 300 ms, as if the outage had begun with the main connection's silence.
- **Fix.** Every connection's timeout counts from its own first unanswered probe. The round trip that is added is at least the link's shortest; a sample's lower bound was 2 ms too short in one case.
- **Tests.** `EligibilitySweepTest` with `STALL_OF_MAIN_AND_OUTAGE`, and `WaitScenario.OUTAGE_OF_A_FAST_LINK_AT_THE_HEDGE` with its mutation.
- **Cost.** A player who vanishes from a fast link holds a room for 3.3 s instead of 3 s. In alternating runs, the p99 of `cuvette_62k` rose from 2,585 and 2,609 ms to 2,892 and 2,902 ms.
  A third pair, 6,365 and 3,101 ms, had a lagging generator. Those builds also differ by other fixes. In virtual time, with `fairness policies`, the p99 wait of `cuvette_62k` rose from 2,693 to 2,983 ms, and its mean from 428 to 456.
  Real processes had 2.59 s before, so the limit of 2.8 s is probably **missed** by 0.1 s.

## Why every vanished player pays

Until the standby's probe is `max_link_delay_ms` old, a vanished player and this one have sent the same bytes: none. So the wait is the time of that probe plus 3 s, and only an earlier probe can shorten it.

| Option | Verdict |
|---|---|
| Ping every standby with the prompt | Exact and without a wait, but adds two frames for each player to the burst |
| Hedge after 150 ms | Saves half of the cost, and hedges every player of a node that lags by 150 ms, which is how overloads have collapsed |
| Rule after 3 s, unverified | It names the slower player all the same, and unverifies every room with a vanished player |

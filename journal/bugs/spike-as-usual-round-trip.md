# A spike as the usual round trip

- **Found by:** The simulation, with gains of 105 and 112 ms; then a model tester of timing, with 800 ms.
- **Symptom:** A page script delayed its join into a 2 s handoff, and 6 s later subtracted 800 ms unflagged.
- **Cause:** A confirmed link got a control ping only with every eighth ping, so its usual round trip outlived the delay. A few
  high samples on a link with jitter had the same effect.
- **Fix:** On a link above 110 ms, a control ping follows each prompt. Its pong precedes the answer and shares the prompt's
  downlink delay. Ignoring the join's delay was rejected: it flags honest slow players for another round trip, and a longer
  handoff defeats it.
- **Test:** `UnderReportingTest.spikeThatHasEndedExplainsNothingAfterADelayedJoin`, and
  `highFirstSamplesOfASlowLinkHideNoUnderstatement` for the schedule of seed 28042132.
- **Cost:** A ping and its pongs for each slow player and question. A confirmed spike that ends between that pong and the answer
  still hides its uplink part.

## Why the rest stays open

A script still hides about 400 ms if a handoff covers its whole connection and ends just before the answer. Every frame up to
the answer then arrives when an honest player's would on a link that stays slow, so any rule treats both alike.

- **Tried:** No credit for the join's delay, so that a slow link is confirmed a round trip later. Over 1,500 seeds, the share of flagged honest
  answers rose from 11.2% to 13.1%. A handoff that lasts a round trip longer would still pass, so it was dropped.
- **Not built:** A control ping after the answer. The verdict, and so the ruling, would wait up to 1 s for every slow player.

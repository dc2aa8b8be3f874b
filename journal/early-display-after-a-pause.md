# A pause lowered the usual round trip

- **Found by:** The simulation: seeds 15822, 23871 and 54688, which replay on 39525e1.
- **Symptom:** The check of the estimates failed after pauses. [The first reading](one-clock.md) blamed the large predicted delay, which that
  check did not bound. In fact the usual round trip was too low: 38 to 45 ms on a link of 80 ms.
- **Cause:** A gateway paused before it sent a prompt. The client read the prompt on a new connection and sent `displayed` on both, so the
  first gateway measured a round trip of about 0.
- **Fix:** 87bc258 had already removed the cause: a delayed prompt counts from the primary's fan-out.
- **Test:** `UnderReportingTest.earlyDisplayOfADelayedPromptDoesNotLowerTheUsualRoundTrip`, which fails without that change.

Seed 27975 replays there too, and is unrelated. After a full restart, its client dialed only a stalled endpoint for 8 s and missed a
prompt. Clients now [keep an attempt in flight to each endpoint](reconnect-policy.md).

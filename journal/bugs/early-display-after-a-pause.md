# A pause lowered the usual round trip

- **Found by:** The simulation: seeds 15822, 23871 and 54688, which replay on 39525e1.
- **Symptom:** The check of the estimates failed after pauses. [The first reading](../decisions/one-clock.md) blamed the large predicted delay, which that
  check did not bound. In fact the usual round trip was too low: 38 to 45 ms on a link of 80 ms.
- **Cause:** A gateway paused before it sent a prompt. The client read the prompt on a new connection and sent `displayed` on both, so the
  first gateway measured a round trip of about 0.
- **Fix:** Since 87bc258, a prompt that is over 200 ms late counts from the primary's fan-out. Seed 71024483 on 0b43be6 then failed after
  a pause of 175 ms, so any pause since the fan-out now has that effect, and the seed passes. The rule for other prompts stays, because
  the fan-out is a looser bound under load.
- **Test:** `UnderReportingTest.earlyDisplayOfADelayedPromptDoesNotLowerTheUsualRoundTrip`, which fails without either change.

Seed 27975 replays there too, and is unrelated. After a full restart, its client dialed only a stalled endpoint for 8 s and missed a
prompt. Clients now [keep an attempt in flight to each endpoint](../decisions/reconnect-policy.md).

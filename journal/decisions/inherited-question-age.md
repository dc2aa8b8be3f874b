# A new primary's age of a question

- **Found by:** A model tester of timing; the missing bound, the simulation.
- **Symptom:** A follower that was paused for 3 s at the opening, and then elected, started a new session's timer 3 s short. The
  slower player won.
- **Cause:** It took its late receipt of the commit for the opening, and ignored tighter reports once it had two bounds.
- **Fix:** A new primary adopts every tighter bound. If its own are over 50 ms apart, inputs that need the age wait until all
  other replicas but one have reported. From protocol version 4, gateways also report how long they have had the question.
- **Failed attempt:** Gateways also reported the start of the opening primary's fan-out, as the earliest prompt. That removed
  `unverified_round_trip` wherever a prompted connection survived. But in simulation seed 40005909 a paused, deposed primary
  fanned out 900 ms after its successor, and honest answers were refused. It was removed; it would need the terms of all primaries.
  `InheritedAgeTest.lateFanOutOfADeposedPrimaryBoundsNoRoundTrip` has the schedule.
- **Test:** `InheritedAgeTest`.
- **Cost:** One message for each replayed connection with an open question. Such inputs wait for one exchange between replicas,
  or 3 s if two are silent.
- **Later:** A replica that got the opening in a snapshot had no bound if the others had restarted; that needed
  [readings in the snapshot](../bugs/discarded-age-report.md#an-opening-inside-a-snapshot). [The margin for drift](../bugs/drift-counted-twice.md) has its own entry.

# Drift during an outage could refuse an honest answer

- **Found by:** A model developer's review of [the removed drift margin](drift-counted-twice.md). That removal holds: however often
  replicas exchange an age, it stays a sum of intervals that cover the question's.
- **Symptom:** An answer that a gateway held for 60 s, from a player with two connections, got a round trip of 240 ms instead of 300,
  which refuses a reaction of 290 ms. It needs clocks near the permitted 0.1%, and was not seen on real processes.
- **Cause:** The primary subtracts the hold, on the gateway's clock, from the age on its own. The tolerance grows only with the
  difference. The removed margin had hidden this for reported ages, but not for logged ones.
- **Fix:** The upper bound subtracts 0.1% less, and the lower bound 0.1% more.
- **Test:** `InheritedAgeTest.driftDuringALongHoldRefusesNoAnswer`, which fails without either margin.
- **Cost:** Such an answer has 1 ms more unexplained delay for each second of the hold.

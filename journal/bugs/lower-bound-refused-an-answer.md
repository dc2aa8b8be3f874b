# A new primary refused an answer by a lower bound

- **Found by:** A model developer, by reading. It was not seen on real processes.
- **Symptom:** A player read the prompt on a second connection while the first one's was queued. After a failover to a replica that had
  lagged, the answer on the first was refused as `exceeds_round_trip`.
- **Cause:** The new primary does not know of the second connection, and raised the round trip only to the question's minimum age.
- **Fix:** A time that exceeds this is judged by the maximum age.
- **Test:** `InheritedAgeTest.timeFromAForgottenConnectionIsAcceptedByAPrimaryThatHadLagged`, which fails without the fix.
- **Cost:** Over 1,500 seeds, 596 overstated times were accepted instead of 595. If no replica has the age, such a time is accepted
  and flagged `unverified_round_trip`.

## Still open: a queued prompt is flagged after a failover

The same minimum age makes a prompt's time in a loaded gateway's queue unexplained delay. An attempt counted it as prompt delay
instead, which only prevents a verified win. Over 1,500 seeds that removed 23 of 8,244 flags of honest answers. But a script that read
the prompt on a second connection then hid up to 2.35 s unflagged (`UnderReportingTest`, `JOIN_AHEAD_OF_SLOW_GATEWAY_AND_FAILOVER`), so it was
undone. To tell the two apart, every join during a question would have to commit before its welcome; that was not tried.
The seat's logged `hedged` mark is not enough: a primary that lacks the first gateway's stream sees the second connection as the only one.
That was [fixed later](../decisions/prompt-delays-and-disturbances.md).

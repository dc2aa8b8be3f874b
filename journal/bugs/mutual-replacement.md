# Two sessions replaced each other

**Found by** a model tester of the player clients. After an outage, both tabs of 25 in 240 players were `replaced`.

**Cause.** The primary looked for replaced sessions only in the committed seat. Before a replacement committed, another attempt of
the older session evicted the newer one.

**Fix.** While a seat's session is uncommitted, other sessions get `stale_join`, and try again.

**Test.** `RejoinTest.replacedSessionDoesNotTakeTheSeatBackBeforeTheCommit`.

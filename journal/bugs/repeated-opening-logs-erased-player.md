# A repeated opening put an erased ID back into the log

- **Found by** a model tester of the erasure fixes.
- **Symptom.** After a player's erasure, the retry of an opening that had listed them left their ID in every log, with no erasure pending. So did an opening out of order, and a refused disqualification. No route returned it.
- **Cause.** As for [deleted rooms](writes-to-deleted-rooms.md), the request was logged whole and refused afterward.
- **Fix.** An opening of a committed question logs a record without data. No cost.
- **Other refused writes** stayed logged at first, because a pending record can make them effective. No client has seen a pending record, so the request may as well precede it. The primary now takes the refusal from the committed state, and commits an empty record to prove that state current.
- **Tests.** `PipelinedCommandTest.aRepeatedOpeningDoesNotLogItsBody`, which fails without the fix, and `KnownModerationIssuesTest.refusedDisqualificationDoesNotLogAnErasedId`.

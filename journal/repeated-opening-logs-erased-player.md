# A repeated opening put an erased ID back into the log

- **Found by** a model tester of the erasure fixes.
- **Symptom.** After a player's erasure, the retry of an opening that had listed them left their ID in every log, with no erasure pending. So did an opening out of order, and a refused disqualification. No route returned it.
- **Cause.** As for [deleted rooms](writes-to-deleted-rooms.md), the request was logged whole and refused afterward.
- **Fix.** An opening of a committed question logs a record without data. No cost.
- **Open.** Other refused writes are still logged, because a pending record can make them effective. No fix was tried; another erasure removes them.
- **Tests.** `PipelinedCommandTest.aRepeatedOpeningDoesNotLogItsBody`, which fails without the fix, and the expected failure `KnownModerationIssuesTest.refusedDisqualificationDoesNotLogAnErasedId`.

# A refused write could follow its room's deletion in the log

- **Found by** a review of the primary's proposals.
- **Symptom.** A ban's reason or a question's body stayed in the log after the room's deletion, beyond the snapshot that erases it.
- **Cause.** The primary omitted such records only once the deletion was committed, and not while it was pending.
- **Fix.** It omits them once the room is closed. A committed close precedes the proposal of every deletion.
- **Test.** `PipelinedCommandTest.aWriteBehindADeletionLeavesNothingInTheLog`.

# A frozen node that was declared lost stops the recovered shards (open)

**Found by** a model tester of the fixes to recovery.

**Symptom.** A node was frozen during `recover`, and then resumed. It was made a member again, and exited because the new history
contradicted its applied entries. Shards with two members then had no leader. No wrong answer was seen.

**Cause.** A replica compares its log with the resets of the others only after a start.

**Status.** Not fixed, and no fix was tried, for lack of time.

**Design.** A leader requests a report before it adds a member, and refuses one with discarded entries. A replica also drops Raft
messages of a later epoch until it has checked that epoch's reset.

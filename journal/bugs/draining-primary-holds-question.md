# SIGTERM of a primary held a question for 25 s

**Found by** model testers of timing and of client histories, with one lost player or closed page in the room.

**Cause.** Waits stopped while the primary's node took no joins, and that node delayed its handover by up to 15 s for the open question.
The next primary then started a new allowance.

**Fix.** A draining primary keeps its clock running while another replica's node is live and not draining.
The gateways' reports did not suffice, because a node without a player of the shard sends none.

**Test.** `BlockedJoinTest.drainingPrimaryStopsNoWaitWhileAnotherNodeAcceptsJoins`.

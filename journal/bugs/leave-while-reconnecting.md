# A leave during a reconnect keeps the seat

- **Found by:** a model reviewer of the clients, and then reproduced with a killed node.
- **Symptom:** After `leave()` in the state `reconnecting`, the room counts the player until the seat expires.
- **Cause:** Both clients state the leave only on the connections that exist, which are none, or dead. A leave also counts only on the last connection that the primary knows, so a dead one that has not timed out keeps the seat.
- **Tried and reverted:** The ended session dialed for up to 15 s, joined, and left. That join [undid erasures and replaced newer sessions](deferred-leave-undoes-erasure.md), and [a navigation lost the leave](deferred-leave-lost-on-navigation.md). The original bug costs a wait, never a result, so it is the milder one.
- **Still open:** A fix needs a new message that ends a whole session without joining, and was not built.
- **Rejected:** Remembering the leave until the other connections are dead. The primary gets the same message for a stated leave and for a proxy's lone close with 1000, and a timeout does not say when its connection was last heard. A player with two connections could then lose the seat, and so a question.
- **Tests, expected to fail:** "a leave without a connection reaches a node" in `connections.test.js`, and `KnownModerationIssuesTest.leaveBesideADeadConnectionGivesUpTheSeat`.

# A join during a removal was closed but stayed listed

- **Found by** a code reviewer.
- **Symptom.** 204, close code 4001, and the player was still in the list.
- **Cause.** The seat was released one commit after the entry, and a join came between them.
- **Fix.** Both records are proposed together. No cost.
- **Test.** `PipelinedCommandTest.aJoinBehindARemovalIsConnectedAndListed`.

# A follower wrote erased answers over an installed snapshot

- **Found by** a tester of storage.
- **Symptom.** A resumed follower served an erased answer, and later exited as diverged.
- **Cause.** The archive kept its unfinished result writers when a snapshot replaced the store.
- **Fix.** A state that resumes from a store discards them. No cost.
- **Test.** `RoomCommandsTest.aLoadedSnapshotIsNotOverwrittenWithEarlierResults`.

# Going back to 0.3.0 after `recover` ruled a published question again

- **Found by** a model tester of upgrades.
- **Symptom.** After `recover` during an upgrade, 0.3.0 started on the survivor, denied a lost ruling with 404, and gave it another winner.
- **Cause.** Only `recovery-v1` held the reset, and 0.3.0 ignores that file.
- **Fix.** A node raises its stored format to 4 before it stores a reset, so it can no longer go back.
- **Test.** `ReplicaRecoveryTest.resetListenerRunsBeforeTheResetIsStored`. On real processes, 0.3.0 now refuses the directory.

# Two restarted replicas confirmed each other, and lost rulings

- **Found by:** a model tester of the [restart fix](restart-with-one-replica-down.md), before its release
- **Symptom:** After a rollback to 0.3.0 or a move of the data directories, one old disk and one node down turned published
  rulings into 404. After `recover`, two nodes that had been declared lost forked the shard.
- **Cause:** A witness's table of the others' starts was stored with its watermark, although it misses every start while it is
  down.
- **Fix:** The table lives only in the process, and only a replica that has finished its own recovery is a witness.
- **Test:** `ReplicaRecoveryTest.twoRestartedReplicasDoNotConfirmEachOther`.
- **Cost:** With one replica down, the other two must restart in turn, not together.

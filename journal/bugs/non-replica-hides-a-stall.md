# A client on another node hid the stall of every endpoint

- **Found by:** The simulation with dense faults, seed 91009207 on c88d0081.
- **Symptom:** All three replicas' nodes were cut off from their clients for 9 s, and a lost player missed two questions.
- **Cause:** One player was connected to a fourth node, so the shard heard a client and the wait ran. But a welcome names only the replicas.
- **Fix:** Waits also stop while no replica's node hears a client, and at least two players owe one of them a reply.
- **Considered:** Ignoring other nodes altogether. Behind one URL, a small game may have no client on any replica, and would lose its winner.
- **Test:** `BlockedJoinTest.stallOfEveryReplicaStopsTheWaitAlthoughAnotherNodeHearsClients`. The seed was not replayed, because other fixes moved it.
- **Cost:** Two players who fall silent as the only clients of the replicas' nodes lengthen the shard's waits by up to 15 s.

## A stall of over 25 s

- **Found by** a model tester of this fix, on six nodes: the room ruled after 25 s, for a slower player.
- **Cause.** The evidence ended when the gateways closed the silent connections.
- **Fix.** The primary keeps it until a replica's node hears a client, or the seats expire. It also stops the wait for a reloading page, which
  had the same gap. A limit of 40 s was rejected, because the guarantees count this stall as a failure, however long it lasts.
- **Tests.** The test above with 35 and 60 s, and `ReloadTest.reloadIsAwaitedDuringAStallOfEveryConnection`. On real processes the fastest
  player won after a stall of 45 s.
- **Cost.** If the two players have really gone, and no other client uses a replica's node, the shard's questions that await them have no
  winner for up to 5 minutes.
- **Limit.** A new primary lacks the evidence, and has only [that of a node fault](slow-proxy-after-node-fault.md).
- **A mistake,** found by a model tester of the fix. At first the evidence was also kept for shards that had lost no player, whose later questions
  had no winner (`earlierSilenceThatHitNoPlayerStopsNoWait`).

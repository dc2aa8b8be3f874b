# A client on another node hid the stall of every endpoint

- **Found by:** The simulation with dense faults, seed 91009207 on c88d0081.
- **Symptom:** All three replicas' nodes were cut off from their clients for 9 s, and a lost player missed two questions.
- **Cause:** One player was connected to a fourth node, so the shard heard a client and the wait ran. But a welcome names only the replicas.
- **Fix:** Waits also stop while no replica's node hears a client, and at least two players owe one of them a reply.
- **Considered:** Ignoring other nodes altogether. Behind one URL, a small game may have no client on any replica, and would lose its winner.
- **Test:** `BlockedJoinTest.stallOfEveryReplicaStopsTheWaitAlthoughAnotherNodeHearsClients`. The seed was not replayed, because other fixes moved it.
- **Cost:** Two players who fall silent as the only clients of the replicas' nodes lengthen the shard's waits by up to 15 s.
- **Still open:** The evidence ends when those connections are closed, after 8 s. Beyond that and the backoff, the stall is
  [a delay of new connections](slow-proxy-after-node-fault.md#why-the-other-delays-stay-open).

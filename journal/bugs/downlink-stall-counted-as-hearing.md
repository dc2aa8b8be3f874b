# A stalled downlink used up a lost player's wait

- **Found by:** The simulation with `experiments/simulation-stress.patch` and
  `-Dsimulation.kinds=STALL_CLIENTS,STALL_CLIENTS,RESET_CLIENTS,POWER_LOSS,PROCESS_PAUSE,ONE_WAY_PARTITION,STOP`: seeds 81002297,
  81006940, 81008096 and 81011530 on 62bea9a, out of fewer than 15,000.
- **Symptom:** A player on a 900 ms link was reconnecting when proxies stalled the downlink of every node. The room ruled without them.
- **Cause:** Reconnect waits stop while no node hears a client. Clients went on sending passes and copies of answers, and each made
  its node count as hearing, although no handshake could finish.
- **Fix:** Only frames that complete a round trip count: pongs, `displayed` and joins.
- **Test:** `DisturbanceTest.lostPlayerIsAwaitedWhileEveryDownlinkIsStalled`. The four seeds pass, and 1 of 35,000 fresh ones
  failed, [for another cause](wait-after-a-silent-close.md).
- **Cost:** Not measured. If all clients of a node omit `displayed`, and prompts postpone their pings, it can count as unheard,
  which only lengthens waits.

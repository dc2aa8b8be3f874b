# A replaced node's first process still voted

- **Found by** a model tester, on real processes. A new machine took over a node ID. The first machine then booted or resumed, and a partition gave each side a majority.
  All 6 questions were ruled twice. No operator command was involved.
- **Causes.** Raft counted whichever process answered with the node's certificate, and the seed's address kept leading to the first one. A restarted process also
  started its shards from its stored map, and exited only if a control leader had confirmed its address.
- **Fix.** The handshake states the advertised address. A replication request or response counts only from the address that the receiver's map registers. The new process
  needs the reports of enough members to intersect every quorum, and each gives one only after its map has moved. A process that has started a shard also stores a
  map that moves its ID, and exits.
- **The exception.** Without a control leader, nothing can register a new address. A node then accepts one that all of that member's heartbeats have stated for 5 s, unless the
  sender has already recovered and has no newer map. The acceptance lasts a minute, because the registration needs that member's acknowledgements.
- **Cost.** A map lookup for each replication message. After most control members have changed their addresses, the election starts 5 s later.
- **What it missed.** [Two processes with one advertised name, and a seed that leads to the refused one](replaced-process-with-the-same-name.md).
- **Tests.** `HandshakeTest`, `PeerAddressesTest`.

# A seed that restarted at a new address never rejoined

- **Found by** a model tester of the operator's tools.
- **Symptom.** The node stayed `starting`. Its heartbeats arrived, so its replicas were not rebuilt elsewhere either.
- **Cause.** An address in `cluster.seeds` always overrode the map's, so that a control group can form after all its members have moved.
- **Fix.** If the two differ, connection attempts alternate. The handshake verifies the node ID at either address. Preferring a confirmed
  map would break a group that has just formed at new addresses, because the map lists the old ones for 10 s more.
- **Cost.** Every other connection attempt to such a node fails until `cluster.seeds` is corrected.
- **Test.** `PeerAddressesTest`. In the tester's case the node now rejoins in 3 s.

# A replaced process voted under its successor's name, or kept a node from reaching the successor

Both were found by a model tester on real processes, after [the first fix](two-processes-with-one-id.md).

## The same advertised name

- **Symptom.** A frozen machine resumed after another had taken over its node ID and name, as a force-deleted pod can. In a partition, 2 to 4 of 6 questions were ruled twice.
- **Cause.** Nodes told processes apart only by their advertised address.
- **Fix.** [Process generations](../decisions/process-generations.md). In the tester's script, the first process now exits 0.4 s after it resumes, and no ruling differs.
  Once the cluster writes protocol version 6, a process of 0.5.0, which states no address, no longer counts either.
- **Test.** `SupersededProcessTest`, `PeerAddressesTest`.

## A seed's address that leads to the former machine

- **Symptom.** A restarted node never caught up, and one more crash stopped every shard.
- **Causes.** It kept its connection to the refused process, and so never dialed the registered address. Its own control replica knew no leader yet,
  so after 5 s it even accepted the former machine. That is why closing the connection after 8 s had not helped.
- **Fix.** When a process at an unregistered address appears, the node asks the registered address once a second who runs there. While the member answers, connections to the other
  process are closed, only the registered address is dialed, and no other is accepted. Without an answer nothing changes, so a cluster whose addresses have all changed still starts.
- **Test.** `HandshakeTest`, `PeerAddressesTest`. In the tester's script, the node is ready 4 s after its start.

## The former machine took its ID back

- **Found by** a model tester who tried to break these fixes. The earlier code had it too.
- **Symptom.** A replaced machine booted, exited, and was restarted by its service. Its successor was down, so the map registered it again. With one lost disk, its old one made a quorum, and 6 of 6 rulings were ruled again.
- **Cause.** The exit left no mark, so the next start was an ordinary change of address.
- **Fix.** The node first writes the file `taken-over`, and refuses to start while that exists. Marking its replicas as wiped was rejected: it would take the ID, and the successor with the only copy would then exit.
- **Cost.** Using that directory again takes the operator's deletion of the file.
- **Limit.** A former machine with its own address that never learns of the takeover, or one to which the name leads again, still passes for the node with an old disk once the successor is down. One other lost disk can then lose rulings, as with any two bad disks of three.
- **Left to try.** The map could record the version at which each ID last moved, and refuse a process whose stored map is older. `MapPlannerTest.formerMachineDoesNotTakeItsIdBack*` is expected to fail.
- **Test.** `ClusterIdentityTest`, `NodeIdTakeoverIT`.

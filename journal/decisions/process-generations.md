# Two processes with one node ID and address are ordered by generations

**Problem.** A replacement with the same advertised name is admitted on the reports of its peers, as if its predecessor had crashed. A predecessor that was only frozen
then has a second vote, and [questions were ruled twice](../bugs/replaced-process-with-the-same-name.md).

| Option (only the last was built) | Verdict |
|---|---|
| Register each process in the cluster map | With one node down, the control group has no leader until the restarted node votes |
| Refuse every process that was seen before the last one to get a report | A node that restarts forgets the order, and one that meets the two in the other order refuses the wrong one |
| An ID for each data directory | A cloned disk has the same one, and an old disk must still be able to return |
| A generation for each process, which each reporter stores | Chosen |

**Rule.** Each handshake states the sender's generation, and those of the processes that it has replicated with. A node stores a process's generation in the file `process-generations`
before it gives it a report, and from then on refuses every lower one of that node ID and address. It checks again before it sends a response, because the request may have been queued.
The reports that admit a replica intersect every quorum, so the predecessor commits nothing more. A refused process learns the higher generation from its next handshake, and exits.

**Choosing a generation.** It exceeds the wall clock and the stored one. The clock only saves a round: a process that has not replicated yet goes above whatever a peer knows.

**A former machine that restarts** has the highest generation, and would evict its successor, whose service would then evict it in turn. So a higher generation counts only once a node's own connection
to that address has reached it. While the connection still leads to the earlier process, the newer one is refused altogether.

**Wrong first version.** Any outbound connection counted, and a node without a record accepted the first process that it met. A model tester gave the seeds the machines' own addresses and advertised a name:
a restarted node dialed the former machine first, the successor exited, and with one lost disk 6 of 6 rulings were ruled again. A connection through a seed's address now only
starts a second one to the advertised address. If nothing answers there for 15 s, the seed's process counts, because a cluster may be connected only through its seeds.
The tester then paused the successor for 35 s, and lost the rulings again. So that exception now needs an address at which no process is known to have answered, and such a process supersedes nobody.
A restarted node whose name has stopped resolving therefore waits for it, even if a seed's address leads to it.

**A peer that cannot dial the restarted node** at first refused it for ever, so a wiped replica of five behind a one-way stall never recovered; a regression case showed that in CI.
The node that confirms a process now tells it so, and the process relays that to any peer that refuses it. That is no more than the handshakes already state about third nodes.
The confirmation names the generation, so a process that raises its generation loses it.

**A node that loses its disk** learns the generations from its other peers' handshakes. What a peer states about its own node ID is ignored: at first only its current address was,
and a model tester halted a healthy node with a duplicate that had once advertised that node's address.

**Different addresses** have separate generations, because the map orders those. Otherwise a node that is cut off with a former machine could later evict the registered process.

**Cost.** One synced write at each start, and one on each peer, which delays the first report by a round. After a machine's crash, a peer needs up to 3 s to give up its connection to the predecessor.
A restarted node replicates only once some peer can dial it. Each replication message costs a few more hash lookups.

**Limit.** A node with an empty disk whose own lookup of the name leads to a superseded process, and that gets its report before its first handshake with any other peer, can count that report in its first round.

**Test.** `SupersededProcessTest.peerThatCannotDialAProcessReportsOnceAnotherHasReachedIt` covers the relayed confirmation.

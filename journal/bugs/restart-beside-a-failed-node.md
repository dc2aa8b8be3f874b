# One node was down, another restarted, and every shard stopped

Found by model testers of the operator's tools, on real processes.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| An earlier restart during a pause, or two replacements that joined together | A replica learned its peers' incarnations only while it started | It asks each member until one request has been answered, which informs both | `RestartSimulationTest` |
| The third node restarts while the second still catches up | Only a replica that had caught up could confirm a proof | One with a proven disk can too | `RecoveryRuleTest` |
| A new peer address | The only node that could win the control election dialed only the registered one | Without a control leader, it also tries the address that all of a member's heartbeats have stated for 5 s. Without that wait, a reconnect could reach a second process with the same ID, which would have its own vote | `PeerAddressesTest` |
| `confirm-disk` on such a node | Its shards start only after the registration, so the command missed them, and reported a success | It waits up to 30 s for them, and fails otherwise | `CurrentDiskTest` |
| A container's stop timeout of 10 s | The token followed a handover of up to 15 s | The handover lasts at most 4 s if a group needs this node for its majority. A silent peer no longer delays its probes | `ControlRecoveryTest` covers the condition |

**Cost.** One report request for each pair of replicas after a start, repeated in each election timeout while that member is down. With a bare majority, players
and the leadership of the node's other shards get 4 s to move, and then fail over. A token before the handover is impossible: the replica still makes promises then.

**Limit.** A replica of 0.5.0 still never asks. The simulation covers one group, and treats a new address as another machine.

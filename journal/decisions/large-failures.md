# The ruling wait after a large failure

The targets were a p99 ruling wait of 7 s when a primary is killed in a spike of 6,000 joins, and 12 s after a restart of
6 nodes with 33,000 players. Each row is one run on a shared 32-core AMD EPYC VM. All passed the history check; only the
one with a generator lag under 10 ms has valid latencies.

| Workload | Vanishing players | Conditions | Ruling wait p99, s | Receipt lag p99, s | Generator lag p99, ms |
|---|---|---|---|---|---|
| `join_spike_failover` | 0.1% | | 11.6 | 0.7 | 71 |
| | 0.1% | `bench/failures` | 12.1 | 0.4 | 9 |
| | none | | 0.5 | 0.8 | 47 |
| `full_restart_33k` | 0.1% | Before the faster accept queue (6fd8e5e) | 48.7 | 25.3 | 175 |
| | none | With a class archive | 13.1 | 12.3 | 160 |
| | 0.1% | `bench/failures`, no class archive | 24.6 | 10.1 | 73 |

**The spike costs almost nothing.** The wait is the policy's: a new primary cannot tell a vanished player from one who is
reconnecting with an answer, so it waits for the reconnect allowance of 7 s, one join timeout of 4 s and the failover's
backoff. A wait of 7 s would refuse honest answers from slow links, so we kept the policy and miss the target.

**A restart** without vanishing players took 1 s of downtime, about 5 s until the client ports opened, and 7 s for
33,000 joins on cold nodes. A room with a vanished player then waits for the same 11 s.

Returning players have no priority at the accept, because a node learns who connects only from the join. An overloaded
node refuses new seats and admits seated players.

Workers reached their open-file limit during two restarts. One cause may be that the Java client left a canceled
attempt's socket connecting until its timeout. It now closes it, and the one restart since did not reach the limit.

## 100 nodes on one machine

20,000 players with a fault in each of eight rounds ran to the end at a load average of 200 to 430 and a generator lag
of 2.6 s, and **failed**: two under-reporting players won unflagged, 153 and 157 ms slower than the runner-up. Neither was
a verified winner, and no eligible answer was refused. Both had reconnected after the full restart, and the generator
delayed their frames by 0.4 and 1.0 s. If it delayed their control pongs too, they looked like slower links; we did not
prove that.

## Release 0.3.0

The workloads of `bench/failures` on an idle 32-core VM, three alternating runs. All passed the history check.

| Measure | 7e2de63 (0.2.0) | 4943657 |
|---|---|---|
| Spike: ruling wait p99, s | 11.9, 10.2, 13.8 | 6.8, 6.8, 6.8 |
| Other rooms' service lag p99 in the fault's round, ms | 10, 8, 21 | 29, 29, 32 |
| The same in other rounds | 11, 13, 11 | 31, 32, 32 |
| Peak resident size of the 8 nodes, MiB | 3,129, 3,218, 3,027 | 3,019, 3,214, 3,217 |

The lightly loaded rooms' 30 ms equal that commit's interval of paced entries.

After the full restart, with a class archive, the p99 ruling wait fell from 24.7, 21.5 and 24.3 s to 18.9, 18.3 and 18.4 s
(fa730b2), and still misses 12 s. The receipt lag's p99 was 6.6 s, so we attribute the other 12 s to the wait for vanished
players. The generator lag was invalid in all six runs, at 11 to 91 ms.

**100 local nodes failed on aa04cba**, with 22,471 refused answers and 114 wrong winners. The generator ran out of file
descriptors, its players reconnected all at once, and the full restart took 155 s, far beyond any room's wait. Workers now use one
control endpoint and are sized by their sockets, and nodes bound their advance connections.

On 6df7e6b the run had no wrong winner and refused no eligible answer, but **still failed**, with two violations. An under-reporting player
won unflagged in the round after the full restart, 153 ms slower than the runner-up. The generator's lag was 424 ms at p99.

Three faults of the generator were behind these runs. The checker is unchanged.

| Fault | Evidence | Change |
|---|---|---|
| It wrote `displayed` and pongs late, and the answer on time | From its code. An under-reporting player then equals a slower link | That player's answer gets the same lag |
| One thread advanced 14,000 attempts evenly, so nearly all timed out | No ruling arrived in the 75 s after all nodes were back | Started joins go before new dials. With 22 nodes, the p99 wait fell from 82 to 47 s and 20 lost answers to 0, though the first run shared its cores |
| A restarted node lost its nice value | Joins nearly stopped for 4 s while the nodes warmed up, and 6 eligible answers were lost | A restart keeps it |

The run then **passed** once, on 712846f. The full restart took about 65 s on that machine. Its 3 million `reconnections` are dials:
20,000 players try up to 8 endpoints every 1 to 2 s while no node listens.

A node does not see a delay before its own port. If something there holds the players back for longer than the allowance, as this
generator did, their answers are lost.

# Faults on real processes

The simulation checks the state machines. These tests check what it cannot: the JVM's start, sockets, the Raft library,
real disks, and all of them under a reconnect storm. [docs/failures.md](../../docs/failures.md) has the current costs.

## Injecting faults without root or server hooks

| Problem | Options | Choice |
|---|---|---|
| Partitions | Firewall rules need root. A proxy as each node's advertised address needs a source address for each node, and a launcher that knows about proxies | One proxy for each ordered pair, set with `node --peer-route`. It works on any local manifest, but costs a restart and a quadratic number of listeners |
| A crash at an exact step | Fault hooks would ship in the server. Timing cannot hit a window of microseconds | Debugger (JDI) breakpoints, then SIGKILL |
| An old disk | A copy of a live directory can be inconsistent. Pausing for a whole copy is a second fault | Copy live, then pause only for the files that changed |
| A full disk | A small file system needs root | `prlimit --fsize` in the test; a real `ENOSPC` once by hand, which stopped the node and delayed no ruling beyond 1.9 s |

Mistakes in the tools:

- The first proxy accepted connections for a dead node. Followers detect a crash by a refused connection, so this would
  have made every kill look like a pause. It now listens only while its target does.
- The "leader only" breakpoint was in a class of the Raft library. A faster append path bypassed that class, and the
  test timed out. It is now directly after our own fsync.
- Random schedules assumed that half a round suffices to refill a disk. With seed 1, a second disk of three was wiped 12 s
  after the first, whose node had not caught up, and the checker reported 2,012 violations, lost rulings among them. No
  promise covers that. A random disk loss now hits the unrecovered node again; seeds, times and actions are unchanged.

## What the runs found

The 13 directed tests passed at their first run. Every server defect needed load: the first runs failed with 20,000
players on 6 nodes, on all five random seeds, and on separate machines.

| Symptom | Cause | Fix |
|---|---|---|
| After a full restart, honest answers were refused as `excessive_delay` (wrong winners), and 15 players got no prompt | The first join after an outage consumed the grace, even if the client abandoned that connection before its welcome | The grace outlasts such a join (0e88753) |
| A node was cut off from its clients 1.1 s into a question, and the winner became `late` | Detecting the isolation takes 1.1 s, and deadlines ran meanwhile | An expiry needs a recent frame from any client (268fd76) |
| Recovery took 2.5 s when idle, but 14 s with 6,000 players retrying, with repeated elections. Rulings waited up to 51 s | A cold JVM handled joins that could not succeed yet, and starved Raft | The client port opens after recovery (3b67172): one election for each shard, and 29 s |
| Two players missed a prompt 8 s after a restart | A disconnect during a grace that was about to end started no new wait | It starts one (2cbe4c2) |
| The checker reported rulings as missing | Those players left while every node was down | The checker knows when a player was last connected |

The first and fourth causes were inferred from the stored evidence and the code, not from a trace.

One kind of failure was not the server's. With up to five nodes and the generator on 4 cores, players on 900 ms links
became `late`. Our first guess was a prompt that was stamped before it was flushed, but that write is synchronous, and
the server's evidence showed prompts written 0.5 to 3.4 s before the generator read them. The generator measured only
the lag of its writes, so it reported at most 0.4 s. It now measures stalls before reads too, and later random runs gave
it 2 cores of its own and the nodes 6. The 4-core setup was not repeated.

## Last runs

Commits b9244cd and 483bf2f are not in the published history.

| Run | Commit | Answers | Violations, wrong winners, eligible answers refused |
|---|---|---|---|
| 20,000 players, 8 faults, 3 nodes and 6 nodes | b9244cd, dcef0f6, b922645 | 195,004 each | 0, 0, 0 in all six runs |
| 200 random faults: seeds 1 to 3 on 3 nodes, 4 and 5 on 5 nodes | 483bf2f | 950,054 | 0, 0, 0 |
| 15 faults on three two-core machines | b9244cd | 438,641 | 2, 0, 0 |
| The same | dcef0f6 | 438,674 | **1, 1, 2** |

The 15 faults were a power loss of one node and two of all nodes (18 and 2 ms after a room's first ruling), eight
partitions (two-way, one-way, partial, and from the clients only), two slow disks and two clock steps. In all these runs
the generator's p99 lag exceeded 10 ms, so their latencies are approximate.

The failures of the last row:

- **A wrong winner after a one-way cut from the clients to a node.** The cut lasted 8 s, but two sockets' uplinks stayed
  silent for 13.6 s, presumably in TCP backoff, while their downlinks worked. The evidence indicates that the clients kept
  those connections, because frames arrived on them, and closed their healthy ones. The gateway marked the players away
  after the grace. Closing such a connection at the end of the grace doubled the room's wait, and failed `FailoverTest`.
  5b1df3a closes it with 4002 after `max_link_delay`.
- **A missed prompt shortly after a full restart.** A player on a 15 ms link needed 3.07 s to rejoin, and was away after
  3 s. The previous run had rejoins of 1.9 and 3.1 s at the same stage. One cause was probably a cold node's warm-up
  ([start-up.md](start-up.md)). The wait now also lasts until 5 s after the last returning player. This was not repeated on separate machines.

Repeated once on 5b1df3a, each without a violation, wrong winner or refused eligible answer:

| Run | Size |
|---|---|
| 20,000 players, 8 faults, 3 nodes and 6 nodes | 10 rounds each |
| 200 random faults, the same seeds | 950,059 answers |
| 13 faults on three four-core machines: power loss of one node and of all, two one-way cuts from the clients to one node and one to another, four other partitions, two slow disks, two clock steps | 350,714 answers |
| The promise check, seeds 911 and 912, and 913 with 5 players | 58 of 58 checks each |
| The simulation | 100,000 seeds |

The third run is not the failed run's schedule, and its machines have twice the cores. So it does not show that the slow
rejoin after a full restart is gone.

## What is still slow

- **A full restart**, which delays rulings by up to 25 s. On two-core machines about half of it passes before the client
  port opens, in JVM start and recovery. The rest is rejoining and the grace for players who never return.
- **A vanished player during a failover** holds their room for the whole grace. A new primary does not know which
  gateway had the player, so it cannot end the wait when that gateway has replayed.

## Release 0.3.0 on overloaded cores

200 random faults passed on 29ef853, with a p99 ruling wait of 21 to 24 s. Of three later runs, each on three overloaded cores and
with a p99 of 27 to 46 s, **two failed**. With seed 211 a slow player never got a prompt; with 212 an
understatement went unflagged.

- **Seed 212.** The player had rejoined 3.4 s earlier, under a lag of 600 ms, and acknowledged the prompt within 30 ms. Only a usual
  round trip of 80 ms or more explains the missing flag. `displayed` lowered that estimate only for a player with one connection, and
  most have several after a restart. It now does for all, and a scenario with the run's figures fails without that.
- **Seed 211.** The generator read its sockets 5.2 s late during the attempts of a 900 ms player, which then exceeded their 8 s. It now
  counts a late read toward the setup's injected delay, and [lets started joins go first](large-failures.md).

Both seeds then passed on three cores, and so did seeds 301 to 305 (f502431) and 401 to 404 (b63c8fd), with 360 faults. Those ran on three or four
cores, partly beside builds, at p99 waits of 21 to 55 s.

**Seed 405 lost an eligible answer.** From 789 ms after the opening, 30% of all connections stalled. One of those players was already
overdue after a handoff, and their room ruled at its ordinary deadline of 1,750 ms, as did three others. So the node had not detected the mass silence
after 950 ms. There were too few comparison pings: any other ping postponed them by 100 ms, and a busy gateway sent 1 instead of 24.
A scripted stall loses the answer for either cause alone. A node now adds comparison pings to its periodic ones until it has 24 in each
100 ms. By estimate, that is at most 170 more pings in a burst, or 1.4% of its CPU time.

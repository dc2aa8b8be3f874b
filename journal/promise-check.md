# The independent promise check

The product's clients, load generator and simulation were written beside the server and share its reading of the
protocol. `tools/promise-check` was written in another language by a model that had written none of them. It read the core
to aim its probes and to explain failures, and made one change to the product (the close code below).

## Design

| Choice | Rejected | Why |
|---|---|---|
| Plan every answer before the question opens | Judge the answers that were sent | A player who never gets the prompt sends nothing, so the second passes when a room closes without them |
| Check a history file after the run | Assert while playing | A failure can be traced, and a changed check runs on old failures |
| Questions back to back, faults at random times | One fault at a fixed offset in each round | Each fault meets rooms in every phase |
| Runs with 2 to 20 players beside runs with 1,200 | Load only | Load gives a node evidence of its own outage, and hides failure 2 |
| Record the checker's own stalls | Wide margins | Links can come within 300 ms of the allowance |

## Can it fail?

Each history check has a unit test with an injected defect. Four deliberately broken builds ran with 80 players:

| Mutation | Fault | Failed checks |
|---|---|---|
| No deduplication | `kill` | 6, including `one_entry` and `one_verdict` |
| No reconnect grace | `kill`, `pause`, `kill_all` | `failures_` and `pauses_lose_no_answer`: 28 answers |
| No recovery rule | `stale_majority` | 12, including `identical_bytes` and `no_stale_negative` |
| Ruling before its commit | 5 x `peer_partition` | **No check of P1.** Probably the gateways replayed, and the new primary reached the same ruling |
| | 8 x `partition_then_kill`, added for this | `players_see_the_stored_ruling`, `no_stale_negative` |

The protocol probes are only shown to fail against a server that accepts everything, and the three launcher probes have no
such test.

## Failures found

No run of an unmodified build changed or lost a ruling, misordered a ranking or counted an answer twice.

| | Failure | Cause | Outcome |
|---|---|---|---|
| 1 | A player who left, and returned after another question, got no ruling with the welcome | Only the room's last ruling was considered | Fixed |
| 2 | With 5 players, client partitions lost 18 of 119 honest answers | Isolation needed 4 silent connections | It needs 2: 0 of 102 on the same seed. One connection is undecidable |
| 3 | 900 ms client partitions of a busy node lost 2 of 8,867 | An outage under 1 s counted as link delay | Credited now. A nearly idle node still needs 2.5 s: 1 of 27,800 in 160 partitions |
| 4 | Rulings took 131 s and 148 s for a 45 s window | A session that starts around a full restart gets no prompt but is awaited, and later failovers restart its window | Open. It delays a ruling and never changes it |
| 5 | The frame owed within 500 ms took 586 ms on a saturated machine | The timers left 20 ms of slack | The ping is due 100 ms earlier |
| 6 | After a 9 s pause of all nodes, 117 connections of conforming clients got 4004 | Joins on abandoned sockets were read late and counted as a fourth connection | The code is 4002 |

The obvious fix for 4, not to await such a session, is wrong: the browser SDK resends an unconfirmed answer after a reload,
and a session that got its prompt before the restart looks the same. A safe fix must stop the window from restarting.

## Last batch

Commit 4143585, seeds 500 to 509, 2 to 1,200 players, 3 to 5 nodes, 170 faults, two runs on each 8-core machine. Nine runs
passed all 58 checks. Seed 501 (1,200 players) failed `every_question_is_ruled` through failure 4: two rulings took 125 s
and 127 s, against a timeout of 120 s. All 7,512 rulings were identical on three replicas, and all 76,287 planned honest
answers within a cutoff were ranked, none excused.

## Where the check was wrong

These checks changed after they had failed. A second model read this list, not the checks' code: the second and fourth
follow the protocol, while the first and third make the check weaker. The pause comparison covers the first, and the
third is a documented gap in P5.

- **Delay estimates.** The first version blamed pauses for estimates of 3.8 s. The estimator multiplies a spike by 24, so
  100 ms of checker lag suffices. With 1,200 players, 38% of fiber estimates exceeded 600 ms on connections that never met
  a pause, and 44% on those that did. The check now examines only connections whose replies all took at most 35 ms, which
  leaves few under load. It detects a pause counted as delay, not a shift of milliseconds.
- **Rulings on every connection.** A gateway that resumes sends only the latest ruling. The protocol promises no more, so
  the check now asks whether the player got the ruling on any connection.
- **Undetectable outages** (what remains of 2 and 3) are counted instead of failing, since the guarantees exempt them.
- **Probes.** One expected `offset=2^31-1` and another question 2^32+1 to be well-formed; a clear error is as good. A
  third assumed an order among concurrent joins.

## Review of two test changes

- **Random disk losses stay on one unrecovered node: accepted.** Two lost disks of three are outside P1's assumption. The
  draws, fault count and limits are unchanged, `/readyz` implies that the replicas have caught up, and workload files are
  not affected.
- **The generator's lag counts as injected delay: right in its attribution, but not as strict.** The lag is an upper bound,
  it excuses from 1,000 ms although the server owes 1,200 ms or more, and it removed those answers from `wrong_winners`,
  all in a run that then passed. Now `refused_after_generator_lag` above 0 fails the run as inconclusive: accepted.

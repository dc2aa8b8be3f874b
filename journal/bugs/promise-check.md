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
| 4 | Rulings took 131 s and 148 s for a 45 s window | A session that starts around a full restart gets no prompt but is awaited, and later failovers restart its window | Fixed; see below |
| 5 | The frame owed within 500 ms took 586 ms on a saturated machine | The timers left 20 ms of slack | The ping is due 100 ms earlier |
| 6 | After a 9 s pause of all nodes, 117 connections of conforming clients got 4004 | Joins on abandoned sockets were read late and counted as a fourth connection | The code is 4002 |

The obvious fix for 4, not to await such a session, is wrong: the browser SDK resends an unconfirmed answer after a reload,
and a session that got its prompt before the restart looks the same. The primary does know when it seats a session
while the question's age is unknown. It now logs that, and awaits such a session only as long as a reconnect.

A second review, by another model that wrote no product code, read the core for ways to gain time and wrote a probe for each.
In all of 7 to 11, a report of 5 µs was accepted, or its delay understated, seconds after the prompt.

| | Failure | Cause | Outcome |
|---|---|---|---|
| 7 | A reconnect after a 300 ms pause or a crash of the primary reset the lower bound | Any interruption credited the whole age | Only lost time is credited |
| 8 | One player reset it with two silent connections to an idle node | The isolation detector counted connections | It counts players. Two who collude still can |
| 9 | 1,823 joins in 8.1 s were charged as 3.9 s | Each join's latency was credited, and carried over to the next | Three carry over in each question |
| 10 | Twenty joins multiplied one 300 ms pause | The same | The same |
| 11 | A second connection reset the bound at each change of primary | Its replay was not trusted at all | It is trusted up to the detection delay |
| 12 | With windows of 20 to 120 s and 34 faults, seven rulings took 97 to 181 s | Failure 4, also after a `stale_majority` | Fixed with 4 |
| 13 | Seed 501 still took 130 s for one ruling, and 55 to 80 s for three with windows under 2 s | Each disturbance of a shard extended the wait even for connected players | Only a player without a live connection gets the extension |
| 14 | Found by reading: the browser SDK did not resend a saved answer after a full restart | It resent only on a prompt, which a new session does not get then | It resends at the welcome |
| 15 | Seed 8303 refused 3 honest answers as `excessive_delay`, with `max_link_delay_ms` at 1,000 | They rejoined within 0.5 s of their gateway's crash, before the primary noticed it | The credit applies when the answer is judged |

## Last batch

Commit 32f0674, seeds 8303 and 9502 to 9506: 3 and 5 nodes, 5 to 450 initial players, join spikes of up to 50%, windows of
0.3 to 90 s, and 117 faults. No check failed. All 3,471 rulings were identical on three replicas, and all 61,444 planned
honest answers within a cutoff were ranked, none excused. A seed does not fix the timing, and failure 15 appeared in only
one of eleven runs, so a scenario test covers it.

## The batch that found failure 4 again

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

The second review tightened the first and third, and replaced three checks that depended on the machine. The author of the
core reviewed the replacements.

| Check | Weakness | Now |
|---|---|---|
| Delay estimates | A fixed 600 ms limit needed a filter, which left no sample in a short run | Each frame records the checker's own lag. The limit is the documented formula at that connection's slowest round trip, under 100 ms on a quiet machine |
| Undetectable outages | Any loss during one was excused, even if the outage fit the allowance | Only a loss that its length explains |
| `unverified_round_trip` | The flag excused any impossible time, so a server that set it always would pass | It needs a failover |
| The lower bound's probe | It slept for 4 s, but the service rightly credits its own stalls | It waits for 4 s in which the room responds |
| `frame_after_answer` | 567 ms when the machine stopped a node for 0.5 s | It subtracts the kernel's run queue time. The node's own pause metric would also have excused a blocked event loop |
| `close_codes` | A checker that stalled for 7 s sent 935 joins after the 10 s timeout, or never | 4004 passes only with that evidence |

## Review of two test changes

- **Random disk losses stay on one unrecovered node: accepted.** Two lost disks of three are outside P1's assumption. The
  draws, fault count and limits are unchanged, `/readyz` implies that the replicas have caught up, and workload files are
  not affected.
- **The generator's lag counts as injected delay: right in its attribution, but not as strict.** The lag is an upper bound,
  it excuses from 1,000 ms although the server owes 1,200 ms or more, and it removed those answers from `wrong_winners`,
  all in a run that then passed. Now `refused_after_generator_lag` above 0 fails the run as inconclusive: accepted.

## Review of the load test's changes

| Change | As strict as before? | Now |
|---|---|---|
| A player who leaves while reconnecting is owed nothing | No: the excuse had no end, so it hid a player whom the service kept out | It ends once the room has ruled a later question |
| Players hedge later while their worker's reads lag | For rulings, yes. It spared the server load without a trace in the report | `postponed_hedges` above 0 invalidates the latencies |
| `generator_lag_ms` omits `displayed` | For service lag, yes. A late `displayed` raises the allowance, which makes `eligible_refused` easier to meet | The report warns above 10 ms |
| Random faults moved from 4 shared cores to 6 for the nodes and 2 for the generator | Separating the generator is right, but the nodes also gained 2 cores | Repeated on 9504304 with 4 busy cores for all nodes: seed 1 on 3 nodes, and seeds 4 and 5 on 5 nodes, passed with 569,845 answers |

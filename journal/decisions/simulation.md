# The deterministic simulation

A real-process test injects a few faults a minute, and a failure rarely repeats. The simulation runs the production
state machines at about 35 ms of one core for each seed, and the seed reproduces the trace.
[docs/testing.md](../../docs/testing.md) has the commands.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| The log | An oracle that commits entries: it cannot lose one, so it proves nothing about recovery. The Raft library: it owns threads and clocks | A Raft model that trusts its disk and keeps counting old acknowledgements. It has no membership changes |
| Pauses | Only between events: this misses a pause between a write and the next clock read | The rest of a paused task reads the pause's end time, and its outputs wait until then |
| Fairness | Comparing the ruling with the answers sent: this misses a player who never got the prompt | Each player's intent is drawn before the question opens. The ruling must hold it unless the player's own device or link failed |
| The fault mix | Uniform: it hardly ever repeats a kind | A random subset of kinds for each seed. Half start at a prompt write, answer read, ruling append or ruling write |

Each seed is one random stream, so almost any code change moves every failure to another seed. A clean rerun of a
failed seed therefore says little, and fixes get scenario tests.

## Bugs found

| Check | Cause | Fix |
|---|---|---|
| `P1_NO_STALE_NEGATIVE` | With 5 replicas, 2 lost disks and 1 silent member, 3 reports can all lack a committed entry. The starting design's "3 of the other 4" is unsafe | Two recovering members of 5 need every report |
| None: found by reading | A replica counted as recovered at the commit index, while the leader could still commit a later entry with its old acknowledgement | Its log must also reach the best report |
| `LIVENESS` | After a mass rejoin, slow links have their pings in phase. The node looked isolated every 2 s, and deadlines restarted for ever | A silence counts only beyond the link's own round trips |
| P3 | Coinciding delay spikes looked like an outage, and lifted a liar's lower bound | A small node probes all its idle connections first |
| P7 | A deposed primary with a blocked Raft thread kept its links alive, and the new one ruled without those players | A gateway probes one other replica each second |
| P5 | A new primary did not learn of an isolation | The replay repeats it |
| P5 | A player became away before the isolation was detected | Away needs the same proof of reachability as an expiry |
| P5, P7 | The replay of a dead connection ended the grace of a live one | Not if it is away, or its gateway was out of contact for 2.5 s |
| P5 | In a one-way partition the primary still heard the gateway, and charged the lost prompt to the player | A probe from a linked gateway marks an interruption |
| P7 | A grace left over from a lost hedge cut a later reconnect short | A disconnect starts a new wait |
| P5, P7 | The Java client tried its third endpoint after the grace, never retried an endpoint with a dead connection, and closed its hedges on a ruling from a node that had just failed | All three changed |
| P5 | A 5 s delay before replacing a connection, added against overload, outlasted the grace | It counts from the longest-dead connection |
| P5 | A client left a cut-off node before that node detected its isolation, so the rejoin was charged with the outage | The report also credits connections that joined just before it |
| P5 | A player rejoined between two failovers, before their dead connection was replayed. The next primary saw only the dead one | Such a seat counts as hedged |

The model had one bug of its own that looked like a liveness failure: it never repeated a lost acknowledgement.

## What cannot be covered

The fairness check began without exceptions, and 86 of 5,000 seeds failed it. The failures that no bounded wait can
remove became the four cases of `Limit` and [docs/guarantees.md](../../docs/guarantees.md). Each is decided from the
faults and the player's connections. The first version of the fallback case exempted 8% of all checks,
so it was narrowed. Three conditions were later widened:

- The fallback case also applies when one partition cuts the primary off from two endpoints.
- Detecting a cut-off takes a ping interval plus the link's round trip, not a fixed 2.5 s.
- A connection that a reload replaces during a cut-off no longer counts as the node's second one.

Two more checks changed after one of 100,000 new seeds failed each:

- A brief cut-off is also exempt if it pushes the delay past `max_link_delay_ms`, and not only past the deadline.
- The lower bound allows 1 s more for a mobile player while all other players of the node are stalled. A handoff then looks like
  the node's outage, and had earned a withheld answer 762 ms. Removing that credit would cost honest answers on small nodes.

After a full restart, a reloaded session got no prompt but was awaited for a whole window by every later primary, which
could not know whether it had seen the prompt before. The `MarkPromptWithheld` record now tells them.

## Results

At dbbd26d, none of the seeds 2,000,000 to 2,099,999 fails, nor any of the unseen seeds 3,000,000 to 3,079,999. Four of the
first range had failed just before: the last two bugs and the last two changed checks above. That range took 55 core-minutes.

| Honest answers in the first range | Checked | Missing from the ruling | Missing in 100,000 seeds at 745cc11 |
|---|---:|---:|---:|
| Covered by P5 to P7 | 5,412,361 | 0 | 0 |
| The gateway fails twice | 170,479 | 15 | 31 |
| The fallback endpoint fails too | 123,150 | 85 | 143 |
| A brief cut-off | 51,775 | 14 | 28 |
| A node's only player | 30,525 | 205 | 266 |

At 745cc11, an earlier session's delayed join evicted the newest session 361 times. Session IDs are random, so the primary
cannot order them.

## Mutations

The patches are in `experiments/mutations` of commit 0cfe1e4. The simulation ran seeds 0 to 999 at 419d436. The real-process runs used
52e94f9 on 8-core virtual machines: `RestartIT`, `RulingCrashIT`, `GatewayFailureIT`, `QuizFaultsIT`, and
`fairbuzz load` with 4,000 players in 64 rooms and 8 faults (pauses, kills, a partition, a full restart, an empty and an
old disk). Each ran once.

| Mutation | Simulation | Real-process tests | `fairbuzz load` |
|---|---|---|---|
| None | No failure | See below | Passed |
| Publish before commit | 475 seeds: `P1_RULING_IS_COMMITTED_BEFORE_SHOWN` 472, `P1_RULING_NEVER_CHANGES` 3. Without the first, which reads the log, clients' records catch 95: `P1_NO_STALE_NEGATIVE` 85, `P1_RULING_NEVER_CHANGES` 10 | `survivesCrashWithTheRulingSentToSomePlayers` | 243 violations: `lost_ruling` |
| Skip deduplication | 945 seeds: `P4_COPIES_GET_ONE_VERDICT` 545, `P4_ANSWER_COUNTS_ONCE` 363, others 37 | `counts100CopiesOverThreeConnectionsOnce`, `redirectsPlayersWith4002WhenCutOffFromOtherNodes` | 1,541 violations: `counted_twice`, `added_after_refusal`, `changed_ruling`, `inconsistent_reply` |
| Remove the recovery rule | 99 seeds: `P1_NO_STALE_NEGATIVE` 65, `P1_REPLICAS_ARE_IDENTICAL` 21, `P3_VERDICT_MATCHES_RULING` 9, others 4 | `keepsARulingWhoseOnlyIntactCopyIsDown`, with both kinds of disk | **Not caught**: the workload loses one disk at a time while the other replicas are intact |
| Remove the grace | 366 seeds: `P5_FAILURE_COSTS_NO_ANSWER` 255, `P7_PAUSE_COSTS_NO_ANSWER` 111 | `resumesAnOpenQuestionAfterAFullRestart`, `survivesCrashBeforeTheAppend`, `redirectsPlayersWith4002WhenCutOffFromOtherNodes` | 5,703 eligible answers refused, 54 wrong winners |

Two of the 20 real-process tests failed without a mutation and are not counted above.
`survivesCrashWithTheRulingOnTheLeaderOnly` never reached its second breakpoint, and a metrics test lacked its
configuration file on those machines.

# Checking the promises with the real SDK

Release 0.1.0 passed [the promise check](promise-check.md) and still lost honest wins in routine operation. The check's
connections cost nothing, its client was not the one that players run, and it exempted two kinds of outage with thresholds
copied from the server. A model that wrote none of the product replaced those parts.

## Design

| Choice | Rejected | Why |
|---|---|---|
| The unmodified SDK in one Node.js process, with browser globals for each player | Real browsers | Hundreds of players, and exact planned reactions |
| A scripted client for a quarter of the players | The SDK only | The SDK cannot break a rule, and old clients ignore `move` |
| nginx with `deploy/nginx.conf` and TLS | A simulated proxy | The file that operators copy is under test, and SIGSTOP gives a real stall |
| Players on unpaused nodes as the control group for P7 | The server's formula | A copied estimator agrees with its own mistakes. On a loaded machine this check often has no sample |
| Flags judged by true reactions and client-side bounds | Recomputing them from the evidence | The evidence is under test |

Release 0.1.0 with 30 players and four faults (SIGTERM, reset, stall, proxy pause) now loses 145 of 513 planned answers.

## Defects in the product

| Observation | Cause |
|---|---|
| 9 entries had `unverified_round_trip` after one kill or one 0.9 s pause | Followers' clock readings worked in the simulation, but not on real nodes |
| After a 0.9 s pause, a steady 900 ms link had a usual round trip of 193 ms, and its winner was flagged | A sample took the earliest possible arrival. All tests had checked only that a pause raises no estimate |
| A ruling was readable after its room's deletion | Followers served stored rulings without confirming the commit index, which was correct before deletion existed |
| 5 of 124 honest winners were flagged on steady slow links, up to 7 s after a join | A new connection's usual round trip is capped until samples span 2.5 s, because one handoff would otherwise hide a false report |
| A report of 150 ms for 517 ms won without a flag | The link was slow for its first 4 s and then fast for 10 s, and only every eighth ping refreshed the usual round trip |
| A player who reloaded during a full restart got no prompt | The primary withheld it without the question's age, and the simulation exempted that |
| On five machines, a partition got an honest answer refused as `excessive_delay` | Two cut-off endpoints cost 10 s. That extended the wait, but was no disturbance for the verdict |
| `split_partition`, added to reproduce that, instead lost a prompt: 1 of 1,724 answers | Three cut-off endpoints cost 15 s, and the wait allowed for one |

All but the flags on new connections were fixed. On commit 19e1e79, five runs with 72 faults lost no planned answer, and 2 were
inconclusive. One check failed: a restarted node took back its leadership during a question that it had not seen open, and
gave 2 entries `unverified_round_trip`. The run on five machines was not repeated.

A review of the merged Java checker found six checks that were weaker than their predecessors or the promise. The worst
exempted any ruling that said `time_limit`, however early.

## Defects in the check

- A run passed most checks although nobody could join for 4 minutes: another nginx held the port, and a player without
  a seat is owed nothing. Only the low counts showed it. The check now requires every SDK player to be connected at both ends.
- After a 13.5 s proxy pause, one TLS context for each HTTP probe saturated the checker. Its thread also forwarded the traffic
  between nodes, so the cluster lost its quorum for 2 minutes. That traffic now has its own thread. With 600 players,
  reconnects still stall the checker for up to 2 s at a time, so the default is 200.
- 39 answers seemed lost. In the two that were traced, Node.js ran the SDK's cutoff timer before the overdue input timer
  after a stall. With input dispatched first, as in a browser, this did not recur.
- Five probes required a refusal after a reconnect. The timing model accepts in doubt, so they now require a refusal, or a
  flag with the whole age in the evidence and no verified win.

## Release 0.3.0 on separate machines

Commit 6df7e6b, seed 4177: 200 players, and four TLS nodes with four power losses, four partitions and a restart in 185 s. Of 47 tested
checks, two failed; nothing was paused.

- **One of 4,047 honest answers was lost.** During a one-way partition, a mobile player was closed with 4002. All four new handshakes took
  6 to 7 s, and the first join came 1.9 s after the ruling. The link's round trip was 1.8 s, which the room's
  `min_allowance_ms` of 2,000 covers, but the reconnect allowance assumed 900 ms. It now grows with that setting, up to the 2 s at which a
  client's attempt times out. The same seed and faults then passed all 47 checks, with the code of f883db0.
- The checker expected a winner in the event of a question that was voided while open. It now requires that there is none.

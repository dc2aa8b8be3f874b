# Tests that failed on a busy machine

One whole CI run at a load average of about 100 on 32 cores failed 1 of 271 tasks. The other findings come from earlier runs and from
[injected stalls](../decisions/test-stalls.md).

| Failure | Cause | Evidence | Change |
|---|---|---|---|
| `HostClientTest` saw an opening twice | The client hedges after 1 s | A handler that takes 1.2 s repeats it | Tests that count requests use a client without hedges. The JavaScript tests have an attempt timeout of 30 s |
| The example's payouts were wrong | The test approved reviews with about 350 synchronous fsyncs, on the thread that plays 600 players | With 300 ms for each fsync, a payout was missing before the change and none after it. The original failure's fsync times are unknown | A worker thread approves |
| `AuthorityRotationIT` outlasted its load | Nine restarts took longer than 40 rounds | The run above | 65 rounds. A load that plays until it is stopped would end this kind, but the generator derives its schedule from the round count. Each such test now prints how many rounds it used |
| `DisputeEvidenceIT` saw a round trip of 1,169 ms, not 580 to 730 | By inference, a stall delayed the test's own write | Injected stalls; five runs passed after the change | The bound follows the measured write |
| A browser test saw no failover from a frozen node | By inference, the stall tool's SIGCONT resumed that node | Eight runs passed after the change | The tool skips stopped processes |

Found by reading: a balancer's port was free for other processes while its cluster started, and two tests waited on the PIDs of exited processes.

Two earlier failures did not recur and remain untraced: one of `RebalancingIT`, and a node's exit in a regression case. We guessed PID reuse for the exit. Under that load, PIDs
wrapped in about two minutes, and we found no signal to a process that had been dead for so long.

## The default tests on two cores

`./mvnw verify` in a fresh clone, with its dependencies cached, pinned to two CPUs that other jobs also used:

| Tests | Load average | Elapsed | CPU time |
|---|---|---|---|
| Before | 60 to 145 | 14 min 15 s | 17 min 24 s |
| Four process tests moved to the slow profile | 25 to 65 | 9 min 12 s | 13 min 15 s |

Those four had taken 115 s, so most of the difference is the load. `QuizFaultsIT` and `RecoverySimulationTest`, which took 47 s in the second run, moved afterward.

## `RebalancingIT`, traced

It failed again, with 3 of 300 answers marked `reconnected`. They came from three of the first ten players to join, and one's new connection got the prompt 56 ms after the opening.
The test opened its question once the status showed 300 remote players. That report lags, so the first moves could already have begun, and the manual allows `reconnected` for those.
Now 255 players join first, which is too few for any move, and the other 45 join during the question. The test also requires that all 300 are still remote 10 s later.

It then failed on a machine with a load of 140, with 24 players moved before the first question and 3 moves in flight. By our reading, a slow handshake made a client dial its only endpoint again,
and one surplus connection lifted the 255 to the balancer's threshold. Now 200 join first, and each dials once. Under injected stalls, the placement of rooms also failed once in six runs.
A node makes its own choice if the control leader has not replied in 1 s. Three attempts would hide that, but are a retry, so this check is unchanged and can still fail under a stall of 1 s.

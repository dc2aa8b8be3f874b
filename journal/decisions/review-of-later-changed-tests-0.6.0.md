# Review of changed tests and of the verdicts "impossible"

A model reviewer that wrote none of these changes read every change to an existing test, checker, scenario file or limit from commit 4c9a8ba2 to 2214704a, and the
verdicts on the known bugs. It ran no test, so it did not check that a new test fails without its fix.

## Rejected

All are withdrawn. The first four served one change: a ranking at the time limit after the last 7 or fewer players are lost together. That [named slower winners](../bugs/players-alone-leave-no-winner.md#the-last-clients-lost-together).

| Change | Why it is rejected |
|---|---|
| `CloseCauseTest`, `IncompleteRulingTest` and two tests of `WallTimeLimitTest` got 7 or 8 more spectators | The workload changed so that the old assertions still passed |
| `QuestionRecorder.recordOutageOfAParty` | It widened the simulation's checker, by counting that outage as link delay |
| `time_limit_ruling_names_slower_winner` was left out of CI | The case is right, and `LastClientsTest` allowed what it forbids |
| `KnownTimingIssuesTest` replaced two expected failures of 2 players with one of 8 | The smaller cases stay open without that change |
| `RebalancingIT` tried its check of placement three times | A retry hides a failure. The original check can still fail under a stall of 1 s |

## Accepted

| Change | Why |
|---|---|
| `StandbyTest` expects 3.3, 5.3 and 1.8 s instead of 3, 5 and 1.65 s. `LongPingIntervalTest` runs 0.3 s longer | The old timeouts [lost an eligible answer](../bugs/standby-timeout-counted-the-hedge.md). The tolerances are unchanged, and the cost is recorded |
| `StandbyPermitTest` allows 751 permits a second instead of 301 | The product's maximum rose from 200 to 600. Both bounds are one second and one burst. The test now needs 5,000 standbys in 18 s, instead of 3,000 in 20 s |
| `standby-permit.txt` dials at the permit | [The rule changed](../bugs/standbys-missing-after-zone-loss.md). The times are still exact |
| `standby-hedge.txt` and `standby-lost.txt` dial 30 s earlier | The same. `standby-frozen-behind-proxy.txt` keeps the delay for a shared host name. **A loss:** nodes with their own names behind one proxy no longer get it, and it [once prevented lost answers](standby-clients.md) |
| The load generator's checker, for a `time_limit` ruling that nobody read | It guessed a close time, and so [called every such ruling early](../bugs/load-faults-with-private-authority.md). **A loss:** an early one now passes if no next question follows. It is still counted |
| `RecoveryRuleTest` asserts a wait, where it had the opposite as an expected failure | Replacements now [hold the log before they are members](../bugs/recovery-leftovers.md), so empty ones have lost data. `ReplicaRecoveryTest.groupContinuesAfterAllNodesCrash*` has the original fault on a real group |
| `PresumedFaultTest` expects `UNCONFIRMED` with protocol version 5 | Stricter: the winner is no longer verified, within the same 8.5 s |
| Expected failures became assertions: a mass loss across a failover, a removed session, a leave beside a dead connection, and the release of another room | The first three have the old fault and more variants. The fourth release [now waits for the window](../bugs/early-release-verifies-revealed-answer.md), which three tests assert |
| `RebalancingIT` joins 200 players early instead of 255, and each dials once | The setup was one connection below the balancer's threshold, [by reading](../bugs/tests-on-a-busy-machine.md). All 300 must still stay during the question and move after it. The first question checks 55 fewer answers |
| `ShowApiIT` has a window of 8 s instead of 120 s | That release would otherwise wait for 120 s. No assertion changed |
| `WithheldRulingTest`: a reveal time of another clock is refused | The old expectation remains for protocol version 5 |
| The simulation's `BulkOpenings` also releases single rooms, and plays questions that withhold nothing | Stricter for withheld rulings: a reveal needs both the release and the window. The new kind promises no secrecy, so it skips only those checks |
| Three patterns of `MutationTest` and `GameMutationTest` | They follow the source, and must be detected as before. Two mutations are new |
| Both host clients' tests expect `other_rooms` with `publish: "immediately"` | The missing links [were a bug](../bugs/bulk-opening-unseen-by-other-requests.md) |
| `PageRoutesTest` expects a re-export instead of a redirect | [The mechanism changed](../bugs/sdk-import-during-upgrade.md). It checks the same versions, and more headers |
| `RandomHistoryTest` expects `ReleaseSeat` instead of `UnseatPlayer` | The primary writes that record from protocol version 6 |
| Two cases left `.ci/expected-failures` | `ReplyBacklogTest` and `PrimaryHeapTest` cover their bugs. CI no longer runs the two cases, and the journal records no rerun of them |
| Other tests and fixtures | New cases, stricter assertions or new parameters. No seed, seed count or workload file changed |

The manual's promises P3 and P5 each gained an exception. Both describe older behavior, and neither counts as a fix.

## Deleted by mistake

Commit 5ef275d8 deleted `known-bug-verdicts-resources-and-tests.md`. It is restored. A search of the commits up to 5a5c880b for restored contents and lines found no other accident, and no later commit deleted a file by mistake.

## Verdicts "impossible"

A verdict is sound if two histories give the service the same observations and need opposite results. It is a choice if one rule gives no wrong answer in either, at a bounded cost.

These four are choices, and their bugs stay open:

| Verdict | The rule that was not chosen |
|---|---|
| [Media decoding](known-bug-verdicts-clients.md) past 40 ms counts as reaction time | Time from the display, and leave a close win unverified, as for every other delay that the server cannot check. A script can already claim any time. Only verifying the decoding time is impossible; [the decision](sealed-media.md) weighs costs |
| [Emptied founders](known-bug-verdicts-recovery.md) form a second cluster | A one-time format command, which [the argument itself names](indistinguishable-origins.md). It adds a step to each installation |
| [A hidden tab](known-bug-verdicts-waiting.md) passes for a player who is loading another | Do not pass. A hidden tab then holds its room for the window |
| [A proxy's close with 1000](known-bug-verdicts-waiting.md) unseats a client without `explicit_leave` | Treat it as a lost connection. Such a client's real leave then costs a wait and keeps its seat |

The others are sound:

| Verdicts | Condition |
|---|---|
| [Bulk openings](known-bug-verdicts-bulk.md): a merge outside the service, a forged late answer, a superseded certificate, unlinked rooms | None |
| An erased late winner | The erasure must remove the ID, as promised |
| [Recovery](known-bug-verdicts-recovery.md): an entry without a known commit, an operator's false statement, an old foreign file, values that every replica dropped, a replacement between two recoveries | None |
| A shard stops after a crash or restarts with one replica down | Any disk may be an old copy. After two planned stops, the second history needs old copies of both disks, which the verdict omits |
| Two recoveries draw one epoch | Only certainty is impossible. The probability follows from the format, and is a choice |
| [Waits](known-bug-verdicts-waiting.md): a stall beyond some deadline, and a bot without a successor | Some bound is needed. Its default, 3 s or 1 s, is a choice |
| A missed prompt after a crash, a clock step between pages, a question whose age is lost | No clocks are synchronized |
| A cheater who imitates a slow link, and an honest winner who is flagged | None |

The p99 of `node_loss_30k` is "impossible with today's pings", which is a choice of load; its verdict rightly says open.
`real_departures_62k` is improved rather than fixed: it misses its aim, and was not measured after the timeout grew by 0.3 s.

## Tests that the verdicts name

Every named test and every link exists. These open bugs have no expected failure: WebSockets over HTTP/2, a missed prompt after a leave or eight reloads,
a false flag when no gateway survives, the loss of the only clients of the replicas' nodes, clients before 0.3.0, and four limits of speed or overload.

## After the review

The four choices are now marked open. Both cases that left `.ci/expected-failures` were rerun and passed, as their journal entries now say.

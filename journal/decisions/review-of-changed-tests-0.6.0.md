# Review of the tests that changed in 0.6.0

A model that wrote none of these changes reviewed each test, checker, mutation and left-out case that changed between b9b39e8d and bc307943.
A limit may not change in order to pass, and a replacement must be as strict. Verdicts come from reading, unless they name a run.

## Rejected

| Change | Reason |
|---|---|
| `sessions.spec.js`, a closed page: from 2-6 s to 7-11.2 s | The old bound excluded the 8.2 s of a reset. The new one admits it, so an unrecognized unload passes |
| `WithheldRulingTest.preparationReportsAnEarlierOpeningOfTheSameQuestion` | Only the upper bound moved, so the range grew from 10 to 50 ms and admits the old value. A run gives 5,020 ms |

## Accepted

| Change | Reason |
|---|---|
| `slow_commit_flags_standby_winner` is left out | A stall makes its flag correct. Without `setAge` in `RoundDriver.createPromptFanOut`, which is [the bug](../bugs/slow-commit-flags-standby.md), the named `PromptDelayTest` method fails with `unexplained_delay`, and the case passes. A second mutant counts the prompt delay from the proposal: another method of that class fails, and the case passes again. The method uses two main connections, not a standby |
| `ShowCoordinatorTest` replaces `ShowRulingsTest` | The old test expected the bug. The new one requires exact counts through the coordinator |
| `PolicySimulationTest`: from 350-600 to 600-850 ms | The same width, moved by a quarter of the added second |
| `FakeBrowser` fixes `Math.random` | No assertion changed. Runs with the least and the middle jitter fail only the tests that already fixed it and, with the least, three standby tests that accept an attempt after its timeout. No unit test now covers a short jitter |
| `StandbyTest`, `ReloadTest`, `WaitScenario`, the probe `waits.js` | They follow longer timeouts, which fix lost wins and are in the changelog. Their tolerances are no wider, and no expected winner changed |
| `MutationTest` | Each deleted mutation lost its rule. Three moved to harder scenarios, and the old scenarios remain |
| `WithheldRulingTest.answerThatMayFollowARevealIsNoVerifiedWin` | It still fails in a run in which `isVerified` ignores the reveal. A new test covers verified wins |
| `RevealBoundTest` | The reversed test asserted a bug |
| Simulation: `BulkOpenings`, `WaitSimulation`, recovery | Checks were added, and none was loosened. Seeds play other histories, but their ranges are unchanged |
| `ReplicaRecoveryTest`, `RecoveryPlanTest`, `RecoverCommandIT` | The same assertions with `--disks-may-be-old`, and new ones for the refusal without it |
| Version 5 becomes 6 in record, backup and format tests | Rows for 5 now expect what 0.5.0 does. The reviewer did not regenerate the fixtures |
| `RollingUpgradeIT`, `JavaClientsUpgradeIT`, `StoredFormatUpgradeIT` | The same workloads, with more checks |
| `StoppedUpgradeIT` repeats a leave | The setup works around a bug of 0.1.0. The assertions are unchanged |
| `ShowTest`, `RejoinTest`, `reviews.test.js`, `waiting.spec.js`, `host-results.test.js`, `question-table.test.js` | They follow intended changes, and are as strict or stricter |
| Browser tests wait for a rival's reaction time | That establishes their premise, and changes no assertion |
| `ArchiveWriterTest`, reconnect scenarios, fixtures and helpers | Renames, comments, new parameters and additions |

## Later changes, up to 4b658c8b

All are accepted, by reading.

| Change | Reason |
|---|---|
| Both rejected tests | The closed page must now time out with the cause `closed`. The range is 10 ms wide again |
| The quorum probe in `outages.js` allows `move` | Only for the client whose join waits. A welcome, receipt or ruling still fails it |
| Two mutations, `BulkOpeningRoutesTest`, `PeerAddressesTest`, `ShowTest`, `ReleasedLogTest` | They follow the code, or add a scenario or an assertion |
| The stored fixture of format 6 is regenerated | That format is unreleased |

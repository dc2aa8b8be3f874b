# Verdicts on the known bugs of 0.5.0: resources and tests

| Bug | Verdict | Evidence |
|---|---|---|
| `status` shows no risk although the survivors could not hold a lost node's players | Fixed by `HeadroomRisks` | `NodeCapacityTest.statusSaysWhenThePlayersExceedTheOtherMachines` and `...Zones` |
| A follower with a smaller heap or more replicas runs out of heap | Open, not attempted. The primary would need its followers' budgets | Expected failure: `SeatBudgetTest.replicaWithASmallerHeapStaysWithinItsBudget` |
| Erasures stall a store's writes | Open, not attempted | Expected failure: `RocksStoreTest.writesDoNotWaitForASlowFlush` |
| Reading 4,000 rulings takes 3 s | Open. It is a speed limit, so it has no test | |
| A touch that stops a scroll can submit a choice | [Fixed](../bugs/touch-that-stops-scroll.md) | `web/test/browser/touch.spec.js` |
| `HostClientTest` and `RebalancingIT` fail now and then | [Both tests were wrong](../bugs/tests-on-a-busy-machine.md), and are corrected. The second can still fail if a node stalls for 1 s | |
| `StoppedUpgradeIT` hung once | [Traced](../bugs/races-in-fault-tests.md) to a leave that 0.1.0 loses. The test now repeats the leave | |
| A starved node still leads after 80 s | [One cause is fixed](../bugs/slow-node-quota-blocks-relief.md). That it was this run's is not proven | `LoadBalancingTest` |
| `StorageScaleIT` and `OverloadIT` can fail beside other load | [Handled](../bugs/tests-beside-other-load.md) for CI, where `OverloadIT` runs alone. A product fault is still not excluded for it | |

## Three failures that did not recur

Each was seen once while eight other jobs saturated the machine, and its log was not kept. All ran again under `tools/stalls`, beside such load:

| Scenario | Seen | Repetitions, all passed |
|---|---|---|
| A proxy resets a 900 ms player | An answer refused with `excessive_delay` | 5 with stalls of 0.5 s, and 4 each with 1, 2 and 3 s |
| A node stops gracefully beside a 900 ms player | A setup error | 5 |
| A stale read during a replica's move | A setup error | 5 |

By reading, the third must partition the nodes within the 300 ms of a copy, and fails its setup otherwise. The first is the right refusal if the test's own process stops for over 2.1 s
between a press and its write. Neither explanation is confirmed.

## Debian's packages are not pinned

Debian's mirrors keep only a package's current version, so a pinned one would fail the installation at its next security update. The conda, Maven and npm packages are pinned.

# Review of the tests that changed since release 0.3.0

A model that wrote none of these changes reviewed the lines removed from tests, checkers and `.ci` between bf69fb6 and 5591674f. It ran only what is stated.

## Restored

| Change | What was lost | Now |
|---|---|---|
| `FollowerPacerTest` was deleted with the pacing | Its successor in `ReplicatedLogTest` calls `append`, which 0.3.0 did not pace either | `FollowerLagIT` watches the log files of three nodes. It fails on 0.3.0, where 93 of 100 rulings and judgements reached the last log over 80 ms late. A first version with one room passed there, because a room counted for at most 500 seats |
| The checkers expect no ranking at the time limit | Neither still refused `winner_verified` in such a ruling | Both do |
| The promise check skipped such questions in buzzer mode | The check of their `cutoff` frames | It runs again. Its two new tests fail with the previous checks |

## Flaky tests

| Test | Cause | Result |
|---|---|---|
| `CorruptFileIT` took up to 277 of its 300 s | Each start chose new ports, and then waited 10 s for [its node ID](../bugs/duplicate-node-id.md) | It keeps its ports: 79 s instead of 215 s on two cores. Each file is a test with 120 s, and the same assertions |
| Setup errors of the omitted case of a paused node behind nginx | It polls every 50 ms for the text "Reconnecting" | No product fault. In 10 traced runs that text lasted 39 to 197 ms, and the poll missed the shortest. The faster player was back within 2.2 s and won all 10. `proxy.spec.js` stays its replacement |

## Kept

| Change | Reason |
|---|---|
| The Java feed test of a lost partition | It fails without `listSavedPartitions` |
| The scenarios of parallel dials | They fail in both clients with the earlier 100 ms, and in the SDK without parallel dials |
| `RollingUpgradeIT` plays 65 rounds, not 40 | Every round is checked, and each step keeps its 90 s. Only the incidental bound on the whole upgrade grew |
| `ReplicatedLogTest` expects three error texts | It used to discard all errors up to that point. The first must still name the corrupt file, and any other text fails |
| Four more CI tasks run alone, now also the slow node case | They need timely input or measure a latency, and keep their limits. One flagged honest winner of `proxy_promise_check` under load was never traced |
| Accepted answers of a `time_limit` ruling are unranked | Both checkers require the 60 s, an empty ranking, the right cutoff and the right late winners. Neither limits how many such rulings a run has; the simulation requires a long fault for each |
| Three replaced regression cases | [Reviewed before](../bugs/replaced-late-winner-case.md). One called a [deleted overload](../bugs/feed-map-overloads.md), which also makes `JavaClientsUpgradeIT` edit its program; the manual of 0.3.0 shows the other one |
| Longer waits in `DeadlineTest`, `DisturbanceTest`, `FailoverTest`, `ReloadTest`, `BuzzerModeTest`, `PolicySimulationTest` and the probes | They follow the documented waits for [silent players](../bugs/silent-connections.md) and [successors](../bugs/disqualified-bot-leaves-no-winner.md). Tests of the short wait now freeze the page instead |
| Up to 8 earlier rulings may follow a welcome | [They are replayed now](../bugs/skipped-ruling.md). Their order is checked, and the latest is still required |
| `DisputeEvidenceIT` and `SocketTimingTest` expect a later earliest arrival | It is now the kernel's timestamp, and is bounded on both sides |
| New expectations for an expired token's seat, pasted choices, a cancelled download and Java's pass | Each is the recorded effect of a fix |
| In the simulation, a delayed ruling frame proves no working path | Only if the next ruling was already published and is unread. A welcome still counts, so a replay that omits a ruling still fails |
| `roomWaitsWhileEveryRemainingConnectionIsAwayAndStalled` | The old spectator still answered control pings, which proves a working path. The new one stalls, also at the end of the wait |
| `IGNORE_PROMPT_DELAY` is caught by scripted pauses | The expected violation is the same, and the unchanged code must pass the same script |
| `recover` without a commit file keeps the whole log | The new test requires the last ruling. The cost is an expected failure |

# Review of the limits, loosened checks and unexplained runs of release 0.3.0

A model that wrote none of these checks compared each item with the code, the manual and this journal. It ran only what is stated.

## Behavior

| Item | Result | Reason |
|---|---|---|
| A native client that delays its pongs, or a second token, gains time unflagged | Open limit | Both equal an honest slow link or a late prompt on the wire. Neither gives a verified win |
| Firefox's `resistFingerprinting` can cause `exceeds_round_trip` | Open limit | The reported time exceeds the round trip, which P3 must refuse. Rounding down in the SDK would favor that browser |
| Media decoding past 40 ms counts as reaction; a second device gains a one-way delay | Open limit | The server can verify neither. Credit for decoding would be time that any script can claim |
| Clients before 0.3.0 can lose an answer when several nodes fail | Open limit | The defect is in those clients, which must be upgraded |
| SOFAJRaft keeps a lock after an exception in `stepDown`, and can stall a replicator | Open, no known failure | The first has no known trigger. Both stalls have [tested workarounds](raft-library-review.md) |
| Peer certificates neither expire nor can be revoked; `status` shows no authority | Open limit | These would be new features. The manual has the replacement of the authority, and nodes without `ca.key` |
| A read-only key reads an open question's correct choices | No bug | The manual promises that read, and programs may rely on it |
| Removing a token key ends no connection | No bug | The manual promises that too. A ban ends a connection |
| Clients can lengthen a wait after a node fault | Open limit | A node cannot tell them from a returning player before the join. The guarantees bound each wait |
| An answer forged after the ruling can raise `late_winner` | Open limit | It equals an honest delayed one. It changes no ruling, and a disqualification clears it |
| Honest winners are flagged under load, or just after a join | Open limit | Delay before the node's socket equals an understated time. A flag changes no rank |
| Waits of 14 s after a kill, and about 20 s after a power loss, missed their targets | Open, not measured again | They are spent on players who may return, and this release awaits those longer |
| A refusal discarded a client's election wait | [Fixed](../bugs/discarded-election-wait.md) | |
| A diverged store can take days to detect | Open limit | A full comparison reads the whole store. Applied entries are compared within seconds, and each replica checks a ruling's digest as it applies it |

`KnownLimitsTest`, `StoreDigestTest`, `AuthorityRotationTest` and `media.test.js` have the expected failures of these limits.
[A later review](remaining-limits.md) added those of a second token or device, SOFAJRaft's lock and the waits. The old clients have none.

## Unexplained runs

| Item | Result |
|---|---|
| 3,000 to 6,000 reconnections without a fault | No bug. The workload injects 0.002 x 250,000 players x 10 rounds = 5,000. With 3,000 players, a model tester counted 68 with that setting and 0 without |
| Wrong winners under [overload](overload.md), [on one machine](overload-on-one-machine.md) and on [1,000 nodes](large-clusters.md) | Open. Those runs had older code, and most had dropped packets or a saturated generator. [Smaller reruns](../bugs/overload-reruns.md) showed no server fault, but had no packet loss |
| Unflagged false wins by 150 ms after a restart of [100 nodes](large-failures.md) | Open. The generator may have caused them, or [a spike taken as the usual round trip](../bugs/spike-as-usual-round-trip.md), which is fixed. They did not recur on [12 nodes](../bugs/overload-reruns.md) |
| No 100,000 seeds or five-machine promise check on the final code | [docs/testing.md](../../docs/testing.md#simulation) states what the seeds show. The run on separate machines was not repeated |
| Never run: Safari, phones, Android devices, real sleep, a real fsync error, the systemd unit, reordered TCP segments | Open. The tests have no such device or environment. They simulate sleep and fsync errors |

## Checks

| Item | Result |
|---|---|
| `RollingUpgradeIT` verified winners against their own prompt | [Restored](../bugs/prompt-delay-during-upgrade.md), except for questions that release 0.2.0 may have ruled |
| Its first player leads by 20 ms, not 1 µs | Kept. The assertions are the same, and the race was between two timers of one client |
| A held or delayed frame proves no working path in the simulation | Kept. It exempts only frames that the primary sent before the missing ruling. Any other frame still counts |
| Five probes accept a flag in place of a refusal | Kept. Each answer follows a reconnect, where a refusal could hit an honest player. The probes require the whole age in the evidence and no verified win, and still a refusal on an unbroken connection |
| Few seeds missed a core that never stops its clock | The scripted outage is an additional check, and stays |
| Nothing checked `cutoff_us` of a `time_limit` ruling | Restored in both checkers, from the accepted answers. With the limit patched to 3 s, 837 such simulated rulings passed the Java one |
| `DisputeEvidenceIT` checked only the order of a round trip's bounds | Restored: both must be within 150 ms of the true time. The pause and the answer each come 100 ms later, so that the pause cannot precede the prompt's timestamp |
| The checker allowed more than the flag rule | It now also fails a native client's unflagged win by over 1.1 s. It adds 50 ms to the rule, because it knows true reactions but not how far a link was below its usual round trip. It protects 1 s of link delay, the only allowance that every link has |
| CI's promise check had no proxy fault, SIGTERM or overload | `proxy_promise_check` has them, and passed five of five runs. Both checks have 30 players |
| CI omits a case of a paused node behind nginx | Kept. It passed one run, but polls for a transient state. `proxy.spec.js` also checks the wait and a 900 ms link. Both use only Chromium |
| Two `SocketTimingTest` cases skip TLS | Kept. They time the poller, below TLS, and passed one run with it |
| `OverloadIT` and a `TemporaryDirectoryIT` case can skip themselves | Kept. They need 4 CPUs and a mount namespace |
| Flaky tests | `MembershipUnderLoadIT` led to [endpoint leases](../bugs/endpoint-leases.md), the warm-up had [an idle connection](../bugs/warm-up-idle-host.md), and `StorageScaleIT` runs alone. A stall could still [reverse two taps](test-stalls.md) of one browser test |

# Verdicts on the remaining limits of release 0.3.0

A model developer compared 15 entries of that release's bug list with the code and this journal, after [an earlier review](limits-review.md).
The K numbers are that list's. Each test in the last column is expected to fail. No load run was repeated.

## Nodes, disks and keys

| Entry | Verdict | Test |
|---|---|---|
| K20: a restart stops a shard that has one replica down | [Fixed](../bugs/restart-with-one-replica-down.md). Open after a reboot or a joint restart, which equal cases in which serving is wrong. A token for a planned reboot was not tried | `ReplicaRecoveryTest.twoReplicasServeAfterARebootOrAJointRestartWhileTheThirdIsDown` |
| K24: a store read freezes sockets | [Fixed](../bugs/store-access-on-shared-threads.md) | |
| K24: erasures stall a store's writes | Open. [Pacing](allowlists-and-erasure.md#pacing) cut 12 stalls to 1 on one primary, but gained nothing on three nodes. With bounded memory, writes must wait for a disk that is slower than they are | `RocksStoreTest.writesDoNotWaitForASlowFlush`, with plain writes |
| K25: unbudgeted prompt copies | [Fixed](prompt-copies.md) | |
| K25: only the primary's node checks seats and open questions against its heap | Open. A follower cannot refuse a committed entry. Reports of free memory were [rejected](client-resource-limits.md) as stale within a burst. A budget from the smallest replica's heap needs a protocol change, and misses a smaller replica that joins later. Neither was built | `SeatBudgetTest.replicaWithASmallerHeapStaysWithinItsBudget` |
| K28: a revoked API key survives an invalid file | [Fixed](../bugs/revocation-in-invalid-key-file.md) | |
| K28: an old certificate verifies for ever | [Fixed](../bugs/superseded-certificate.md) for closed rooms. Open otherwise: a signature cannot show what followed it | `VerifyCommandTest` |
| K28: the key that derives from `stamp_key` is published by default | Open; see the attempt below | `ClientSecurityTest.generatedKeysDoNotTrustTheStampKey` |

**Failed attempt.** New key files got `publish_stamp_key: false`. On real processes, `signing_key_upgrade_drops_public_key` then failed: the cluster ran
without `signing_keys` for a while, and its certificate of that time no longer verified. A file does not show whether its stamp key has signed, so a default
of `false` would do the same to upgraded clusters. The change was undone.

## Clients, waits and the Raft library

| Entry | Verdict | Test |
|---|---|---|
| K11: a native client that delays all pongs gains 1 s | Open. Its frames equal an honest slow link's. The win is never verified | `KnownLimitsTest.nativeClientThatDelaysEveryPongIsFlagged` |
| K11, K19: a second token or device shows the question early | Open, for the same reason | `KnownLimitsTest.playerWhoReadsThePromptOnAFasterLinkIsFlagged`; none with a loaded node |
| K19: `resistFingerprinting` gets an answer refused | Open. The time exceeds the round trip, as a forged one does | `KnownLimitsTest.timeFromACoarseClockIsAccepted` |
| K19: media decoding counts as reaction | Open. Any script could claim the credit | `media.test.js` |
| K19: clients before 0.3.0 can lose an answer when several nodes fail | Fixed in the clients of 0.3.0. Older ones must be upgraded | |
| K26: two stalls of SOFAJRaft's replicator | [Worked around](raft-library-review.md), with tests that reproduce both | |
| K26: SOFAJRaft keeps a lock if `stepDown` throws | Open in the library's `handleVoteTimeout`. No trigger is known in a running node, and no fix was tried | `RaftLibraryTest.voteTimeoutReleasesTheLockIfStepDownThrows` |
| K30: a handshake, or silence on the primary's node, lengthens a wait after a node fault | Open, within the documented bounds. Each equals a returning player's delay, and [shorter waits](reconnect-wait.md) lose those answers | `ReconnectBudgetTest.rulesWithin10Seconds*` |
| K30: a forged late answer raises `late_winner` | Open. It equals an honest delayed one | `KnownLimitsTest.answerThatIsForgedAfterTheRulingIsNoLateWinner` |
| K32: waits exceed the targets of 10 s after a kill and 15 s after a power loss | Open, within the documented bounds. A departed player equals one who is still dialing, and holds the test's question for 45 s. Not measured again on real machines | `ReconnectBudgetTest.rulesWithin*` |
| K32: a refusal discards the election wait | [Fixed](../bugs/discarded-election-wait.md) | |

## Unexplained runs and test gaps

| Entry | Verdict |
|---|---|
| K38: wrong winners and collapses under overload | No server fault was found, and the original setups were not repeated. [Smaller runs](../bugs/overload-reruns.md) lost answers only through [a starved generator](../bugs/dial-backlog.md). [Packet loss](../bugs/packet-loss.md) of 30% shows the symptoms on 0.1.0 alone. At 65% it is an open bug, with an expected failure in `KnownTimingIssuesTest` |
| K39: unflagged false wins after a restart of 100 nodes | Unexplained. They did not recur on 12 nodes, and [one possible cause](../bugs/spike-as-usual-round-trip.md) is fixed. Without a reproduction there is no test |
| K40: seeds 15822, 23871, 54688 and 27975 | [Diagnosed and fixed](../bugs/early-display-after-a-pause.md) |
| K40: fault seed 211 and seed 501881 | Not reproduced. The first passed [a rerun](../bugs/overload-reruns.md), the second on [59 commits of its period](../bugs/rare-seeds.md) |
| K42: checks not repeated on the final code | No product bug. [docs/testing.md](../../docs/testing.md#simulation) states what the seeds show. No separate machines were available |
| K44: flaky tests | Two causes are fixed: [endpoint leases](../bugs/endpoint-leases.md) and [the warm-up's idle connection](../bugs/warm-up-idle-host.md). `StorageScaleIT` runs alone. [Two taps that a stall could reverse](test-stalls.md) are a test's margin, not a product bug |
| K46: Safari, phones, Android, real sleep, real fsync errors, systemd and reordered TCP segments | Still never run, and no bug is known |

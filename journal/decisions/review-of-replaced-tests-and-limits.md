# Review of replaced tests and of limits

A model that wrote none of the code reviewed two things since release 0.4.0: each test that was deleted, replaced, left out or loosened, and each
known issue that became a limit. It read the differences of the test sources, `.ci`, the promise check, the load generator and the simulation.
It ran only what this file names.

## Tests

| Change | Verdict |
|---|---|
| The load generator's rule for an eligible answer | Unchanged. Frames now have kernel arrival times, so the lag that can make a refusal inconclusive is the timestamp's error plus the write lag. Two checks of verified wins are stricter |
| Its measures | A player whose phone was locked gives no sample, and `generator_lag_ms` omits stalls before a read. Compare releases with one generator only |
| Simulation: a partial stall of a standby and its main connection was link delay | **Too wide, and narrowed.** In 1,200 seeds of stalls, 1,610 of its 1,805 cases held two or more main connections of a node, which must raise an alarm. It now exempts only the others |
| Simulation: a stall of over 32 s of the only client is link delay | Accepted. It is the documented limit |
| Simulation: a hedged answer may show `failover`, and a dead standby needs no reply | Accepted. Neither touches eligibility, and the main connection must still reply |
| Recovery simulation: the operator skips a repeated epoch, and stops a removed node | Accepted. Both cases are known issues |
| Simulation: seeds and mutations | The seed counts are unchanged, and every mutation of 0.4.0 remains. The mutation that counts probes from before an opening was dropped when a later rule made it survive, so no seed now proves that rule |
| Promise check F3 takes the age of the newest connection that carried the answer | Accepted, by reading; it changed after one failed run. Any copy can bind, and the manual says that a new connection can be flagged |
| Two regression cases that count a node's connections | Accepted. `PartialStallIT` has the same counts and times, but uses the Java client. The originals, which use the SDK, won 7 of 7 questions once they allowed one more connection |
| Five regression cases with a node of 0.2.0 beside a new one | Accepted. Each mixes releases, and `StoppedUpgradeIT` has their checks of stored data. Two checks are now only unit tests: the removal race with delayed peers, and retention after a restore. Three more cases now start from 0.4.0 |
| Unit tests of protocol versions 2 and 3 | Accepted. `EarlierRecordsTest` keeps the effects of stored records |
| Upper bounds in `ReconnectBudgetTest` rose, to at most 44.5 s | Accepted. Alarms restart a timeout by design, and the manual says so. One token still extends no wait |
| Shorter waits for a closed page and for a low `min_allowance_ms`, also in the promise check | Accepted. They are documented timeouts, and the probes keep their tolerance |
| `DepartureTest`, and the outage in `ReloadTest`, which fell from 50 to 39 s | Accepted, **with a loss**: after the last client, 0.4.0 waited until the time limit. Now a player who returns after 40 s loses to an unverified winner. The design asks for that after a silence. It also applies after a reset, where a test of the reverted commit dcd28c64 expected no winner |
| `ReplicaRecoveryTest`: three tests that required the whole log from unproven disks | Accepted. They required a guess. Two setups remain, with `confirm-disk` first. Three expected failures are now asserted |
| Tests of shard IDs and feed positions from the wall clock | Accepted. That rule is deleted |
| `untaggedSegmentOfAnotherClusterIsFatal` swaps the file after a start | Accepted. The earlier setup is a limit |
| Browser tests and reconnect scenarios that counted sockets | Accepted. They count main connections, with the same numbers |
| The speed limits of `StorageScaleIT` | `bench/storage-scale` has the same figures |

These changes were not declared, and all have a cause:

- `RulingCacheTest` moved to `FrameDecoderTest`, and the core's architecture rules to `CoreArchitectureTest`.
- `overrideWithoutACommitFileAppliesNoUncommittedEntry` no longer requires the committed entry, which such a disk cannot prove.
- `host-routes.test.js` opts out of withholding. `connections.test.js` expects the parallel redial.
- `HostApiTest` ignores a room's creation time, which is now always set. Three API tests admit every fenced write.
- `StoreDigestTest` lost the assertion on a deleted flag.

No other fault test's limit, timing, workload or seed changed.

The two checks that had become unit tests run on real processes again, in `StoppedUpgradeIT`: removals during the roster migration with
16 ms between the nodes, and a retention period that ends after a restore by 0.2.0.
The first is not proven as strict: it passed its one run with the merge's check of removals deleted. Presumably the merge ended before the first join.
Removing players whom 0.2.0 has seated, with a roster of many pages, would overlap it for longer.

A later commit made that test wait for each seat's release before it stops 0.1.0. Another model found it as strict: no assertion changed, and
the replaced case slept there for the same reason. A released seat is the harder input, because a seat that survives is listed without the roster merge.

## Limits

A wrong answer or a loss may be a limit only if two histories give the service the same observations and need opposite results.

| Argument | Holds | Only a cost choice |
|---|---|---|
| [Times](indistinguishable-times.md) | Eight cases | A queued prompt after a failover: the log could hold its send time. Firefox's `resistFingerprinting`: a tolerance of 34 ms instead of 20 would accept it, and an overstated time gains no rank |
| [Origins](indistinguishable-origins.md) | Founders that no member reaches; a foreign file from before the upgrade; values that every replica lost | A single founder ignored heartbeats, for a faster start. A file that is exchanged after the upgrade. Flags that differ between replicas |
| [Random IDs](random-history-ids.md) | Two restores cannot know of each other, so no scheme is certain | The size of the probability follows from the ID's format. It stays a stated limit |
| [Moderation](indistinguishable-moderation.md) | All five cases | |
| [Withholding](withheld-rulings.md#limits) | Unlinked requests; rooms lost in a recovery; a whole retry beside a silent shard | A silent shard of `other_rooms`, of which the node knows. A room that was deleted after a further question |

The single founder and the silent shard of `other_rooms` gave wrong answers under default settings, and were fixed. The other cost choices are
[known issues](../../docs/known-issues.md) again.

The limits of waiting had no written argument. These hold, because a room must not wait for ever for a player who has gone:

| Limit | The history with the same observations |
|---|---|
| Both of one player's connections fall silent, or a proxy holds the joins of a few | Those players have gone. No byte of theirs reaches a node in either history |
| A proxy closes with 1000, for a client without `explicit_leave` | That client leaves with the same frame |
| The last clients fall silent or break together | They have gone, or the path to all nodes is down. No other client can show which |

## A find

With the narrower exemption, 4,000 ordinary seeds passed, and 3 of 6,000 with `-Dsimulation.kinds=STALL_CLIENTS` failed. All three also fail with the wider one.
Seeds 742 and 1791 are the limit of the only client, which the checker misses if another player's connection has not joined.
Seed 3552 was a bug. All 12 clients stalled for 95 s, and a question opened in that time. It was ruled `unconfirmed` 3.8 s after the stall, without five players. One of them was eligible, and rejoined 2.8 s later.

That seed passes since a held join no longer ends an outage. After that fix, 2,000 ordinary seeds passed, and 5 of the 6,000 failed:
742, 1791, 1985, 4842 and 5896. In each, a stall of over 40 s holds the only remaining client, which is the limit. The checker was not widened for them.

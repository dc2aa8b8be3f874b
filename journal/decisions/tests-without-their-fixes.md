# Running tests without their fixes

Few entries for the bugs of 0.3.0 said that their test had been seen to fail. A model that wrote none of the fixes disabled one at a time,
and ran the test that the entry names. Cases with one cause share a mutation, and a fix with many parts got only one or two.

These tests still passed. Each new one fails under the same mutation.

| Disabled | Why the test passed | New test |
|---|---|---|
| [Watching](../bugs/hung-disk.md) log writes and shard tasks | It called the watchdog itself | `SlowDiskIT`, `ShardExecutorTest` |
| [Expiry of acknowledgements](../bugs/expired-acknowledgements.md) in the sender | It called `SupportExpiry` itself | `QuorumSafetyTest` |
| [The writable shard's decision](../bugs/restored-idempotency-keys.md) on a restored key | No key had a live claim too | `RoomCreationTest` |
| [Listing an unread result](../bugs/unread-results.md) on a visible page | It hid the page | `player-results.spec.js` |
| [A second finger's `touchstart`](../bugs/resting-thumb.md) in the SDK | The style of /play also saves the tap | `touch.spec.js` |

The tests of [the log output](../bugs/blocked-log-output.md), [the founding check](../bugs/second-founding.md) and [the key check](../bugs/stamp-key-check.md) also
called only the new class. `NodeStartIT` and `KeyFileIT` now fail if a node does not.

The first runs were misleading: two Netty versions on the class path made some tests fail, and others skip epoll and pass. All were repeated, and the Java
and JavaScript unit tests also ran without their mutation.

Not checked: the host page's fixes other than those of typed choices, and whether a node passes the right inputs to the rules for
[a leaderless follower](../bugs/leaderless-follower.md) and [a draining primary](../bugs/draining-primary-holds-question.md).

# `PlayerClient.close()` discarded a queued leave

- **Found by** a model tester of the Java client's fixes.
- **Symptom.** `execute(session::leaveRoom)` followed by `close()` kept 12 of 13 seats, and the next question waited 7 s for the player.
- **Cause.** Netty's loop closes its channels before it runs the tasks that remain at a shutdown.
- **Fix.** The shutdown is itself a queued task, as in `OkHttpPlayerClient`. No cost.
- **Test.** `PlayerClientTest.closeFollowsAQueuedLeave`, which fails without the fix.

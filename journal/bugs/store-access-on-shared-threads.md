# A slow store read froze other rooms' sockets

**Found by** reading, and shown by a model tester of storage.

**Symptom.** One late answer on a node with a slow disk made another room's pings 6 s overdue.

**Cause.** An idle shard ran packets, openings and timers on the event loop or transport thread that delivered them, and
each of those can read the store.

**Fix.** They always run on the shard's thread. Only the replica's own apply thread still runs its tasks.

**Cost.** One thread wake-up for each batch of answers and for each timer; not measured again ([commit-path](../decisions/commit-path.md) has the
earlier gain).

**Test.** `ShardExecutorTest.runsOnlyShortTasksOnTheCaller`.

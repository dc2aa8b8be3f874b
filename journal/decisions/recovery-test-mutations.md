# Do the tests of recovery fail without their fixes?

Most had never been seen to fail. Each fix was disabled in turn by one condition, and its test was run.

| Test | Finding |
|---|---|
| `overrideOfOneLostDiskKeepsTheEntriesOfALaterLeader*` | Passed without its fix. It deleted the commit file, which [a later fix](../bugs/recover-of-earlier-release.md) made a reason of its own to keep the whole log. It now writes an outdated file, as does `*KeepsEveryCommittedEntry` |
| The reset listener at a start; the primary's use of `raiseResumePosition` | Had no test of their own, and now have one |
| The others, of old disks, two histories, empty founders, feed gaps, shard IDs, idempotency keys, deletion, seed addresses and the backup's version | Failed as they should |

**A lead without a bug.** `AgeExchange.pendingAges` outlasts a `recover`. By reading, no later question can take such an age: the rooms that were open become
read-only, a lost room's ID is not used again, and the entry expires after 10 minutes.

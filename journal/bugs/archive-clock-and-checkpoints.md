# The continuous backup lost its history, or its checks

| Symptom | Found by | Cause | Fix | Test in `ArchiveWriterTest` |
|---|---|---|---|---|
| A forward step of the follower's clock deleted every earlier point | A model tester's lead | Expiry used only the wall clock | Each commit also stores for how long followers have run, by their monotonic clocks. Only that time expires a point | `forwardStepOfTheClockExpiresNoPoint` |
| After that step was corrected, later points kept the wrong time, so `--until` missed them | Reading | A commit's time never fell | It may fall as far as the monotonic clock allows | `pointsAfterACorrectedStepOfTheClockHaveTheirTrueTimes` |
| Erasure was late after that correction, or after restarts of an idle follower (a regression of the first fix) | A model tester, on real processes | A copy from the future never aged, and a restart forgot the time since the last commit | Such a copy is replaced, and an idle follower commits once a minute | `deletedRoomLeavesTheArchiveDespiteRestartsOrACorrectedClock` |
| Retries during an outage left checkpoints open, up to a node's limit of 512 | A model tester's lead | Only a cut's own rounds replaced their checkpoints | Each reader replaces its last one | `failedCyclesLeaveAtMostOneCheckpointOfEachShard` |
| An erased ID stayed for three history periods in place of two | A model tester, on real processes | The changes of the oldest needed commit were kept, although no point reads them | They are deleted | `erasureThatIsTheLastWriteLeavesTheArchiveAfterTwoHistories` |
| The check ran out of heap each time, so damage went unnoticed | A model tester, on real processes | Objects were bounded after compression, and the check only logged its error | They are bounded before it, and the follower exits if its check meets an `Error` | `compressiblePagesDoNotMakeAnObjectExceedAReadersHeap` |
| A point held a closed show's disqualification, but not its room's | A model tester, on real processes | The root's judgements and close did not count as writes of a show | They do | `closeOfAShowCountsAsAWriteThatDependsOnOtherShards` |
| SIGTERM during `backup --from` left a hidden copy of all data | A model tester, on real processes | A signal skips `finally` | A shutdown hook cancels the work, and waits for its cleanup | `WorkDirectoryTest` |

**Cost.** Time without a running follower no longer counts toward expiry. The archive has more and smaller objects.

**Limit.** If the follower restarts while its clock is ahead, later points keep that time until it has passed. They remain restorable without `--until`.

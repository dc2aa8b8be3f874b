# A start or a stop could leave no proof of a disk

Found by a model's code review and by model testers of storage, on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `confirm-disk` accepted an old disk, and a published ruling got 404. An interrupted start stopped a shard with two intact replicas | A start deleted the watermark, and wrote it again only after loading the log | It renames a copy over the file, with the same age. That still cuts off an earlier process | `WatermarkFileTest` |
| A process restart needed `confirm-disk` if the shutdown token was not written | The stop gave up the watermark's proof first | The proof stays in shared memory, bound to the token's witnesses. They confirm only one start, whichever of the two it presents | `CurrentDiskTest.processRestartNeedsNoToken*` |
| A SIGTERM during a start spent the old token and stored none | The shutdown hook was added after the start | It is added before the replicas start, and waits for that start. The stop's reports also count as a round | `CurrentDiskTest.plannedStopDuringAStart*` plays the sequence, but without the hook, and also passes without that round |
| A lone survivor served an old disk after a backward step of the wall clock | Its lease was the wall time since the file's last write | The file also holds the machine's uptime, and the greater age counts. The uptime alone would miss a paused virtual machine | `WatermarkFileTest` |
| An interrupted start renewed an expired lease | Loading a snapshot rewrote the watermark before its age was checked | Nothing but the term and position is written before that check | `WatermarkFileTest` |
| A lone survivor's former machine confirmed its own old disk | The lease is checked only if the local log has one member, but a joiner's later log could state that membership | Both logs must state it | `RecoveryRuleTest`. The recovery simulation found it, in 1 of 6,000 seeds |
| Deleted watermarks stayed deleted, and `status` showed no risk without `/dev/shm` | | A replica creates its file again, and reports one that it cannot write | `WatermarkFileTest`, `StatusBuilderTest` |

The only other use of the wall clock in replication was the deletion of other nodes' orphaned watermarks, which now needs both ages too.
The remaining uses are token and certificate expiry, endpoint leases, scheduled openings and timestamps.

**Cost.** Each replica reads `/proc/uptime` and rewrites its watermark's body once in each election timeout. Release 0.5.0 reads the new files, and ignores a proof with witnesses.

**Not fixed.** A start that has reached a witness and is then killed with its container has spent the token. Letting the next start continue that incarnation
from the disk would let two copies of the disk do so.

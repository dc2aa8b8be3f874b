# Attempts to break the fixes of retention, snapshots, undone writes and recovery

A model tester that wrote none of these fixes ran variations on real processes at 464d5c04, once each unless stated. It found no new bug.
The variations were not run on a release without the fixes, so a pass does not show that one reached the original race.

The **fault run** had 36 rooms on three nodes for about 80 s, with two pauses of 5 s, two kills, a SIGTERM and a kill of all nodes.
It had constant erasures, with `storage.erasure_interval_s=1`. All replicas returned the same digest for each of its 1,091 rulings, and no node exited by itself.

| Fix | Run | Result |
|---|---|---|
| [Retention](retention-races.md) | 96 rooms with `retention_s` of 10, 11 or 19, under the same faults. Each got a ban, unban, announcement, opening, void, removal, join or close near its expiry | No early close or deletion. 6 of the 11 rooms with a join were not deleted 120 s after the leave. The likely cause, which was not traced, is the known issue that a leave without a live connection keeps the seat. In a second run with leaves after the faults, all 23 such rooms were deleted |
| [Restored closed room](restored-closed-room.md) | 8 closed and 16 open rooms without seats, with `retention_s=40`, through two backups and restores | Names and periods were kept. All were unchanged after 44 s, and deleted or closed after 55 s |
| [Snapshot download](snapshot-download.md) | A follower that needed a snapshot started with each of nine faults: ENOSPC, EIO or a kill at a write, read, fsync or rename in its snapshot or store directory | Exit 70 for all five errors. After each fault it restarted, and served every ruling locally. Whether the store's three faults hit the installation or the opening before it was not checked |
| [Results after an installation](results-after-snapshot-install.md) | Only the fault run, whose erased players had not answered. Installations were not counted | No replica exited as diverged |
| [Obsolete tables](snapshot-keeps-obsolete-tables.md) | The primary was killed as its followers' snapshots held over 40 MiB of them; then an erasure, and a kill of all nodes | Both followers replaced the snapshot within 1 s. The erasure completed, and 1,200 local reads were equal |
| [Replay after a removal](replay-after-removal.md) | A removal, an erasure, a lifted ban and an erasure with a new invitation, while the gateway was paused; then a kill of the primary, or of both other nodes | All were closed with 4001, and none was ranked |
| [Join during a removal](join-during-removal.md) | 200 joins within 15 ms of a removal or erasure, with a node down | 43 were connected and listed, 157 neither |
| [Void](void-after-failover.md), [early disqualifications](two-early-disqualifications.md) | In the fault run, 2,482 judgements, sent concurrently in random subsets right after each opening. No kill was aimed at a void | Every outcome had the expected winner |
| [Repeated writes](repeated-writes.md) | See [the attempts on host results](break-attempts-host-results.md) | Held |
| [Drain](drain-tombstones.md) | The drained node was removed, all others were killed and restarted, and it returned | It stayed drained with its disk. With an empty one it was a new node, as the manual says |
| [Duplicate ID](duplicate-node-id.md) | A duplicate with a copy of the node's disk, and a kill of the preferred control leader | The original ran on, the duplicate was not ready, and all rulings were equal |
| [Version](lost-member-version-raise.md) | From 0.3.0, with the last old node down past the rebuild delay, and a kill of all upgraded nodes | The version stayed 3. The old node returned, and another went back |
| [Roster merge](roster-merge.md) | From 0.2.0, 2,499 removals, with a kill of one node as the version rose | No removed player was listed |
| [`recover`](recover-in-two-phases.md), [loss after it](loss-after-recover.md) | A refused `recover`, and then a real one on a survivor that had missed nine rulings | Earlier rulings were equal. The nine got 503 `data_may_be_lost`, and opening them again 409 |
| [Foreign log](foreign-log-file.md) | The same foreign file on two of three replicas | Both exited and named the file. The third answered 503 |

**Only read**, without a finding: [removal after an invitation](removal-after-invitation.md) and
[erasure after an invitation](erasure-after-invitation.md). No run sent an old fencing token, or invited a player during a long erasure.

**Not reached:** [flags of 0.1.0](flag-of-first-release.md), the roster merge from 0.1.0 or of a restored shard, retention of a restored room during an upgrade,
[second founding](second-founding.md), `recover` with a removed replica, [a paused leader of five replicas](expired-acknowledgements.md) and
[a wiped majority](wiped-majority.md).

# What we assume of SOFAJRaft and RocksDB

We read the source of SOFAJRaft 1.4.1 (node, replicator, log manager, ballot box, read service, snapshots, timers and
RPC) before relying on it. These findings come from reading, not from failures.

| Assumption | What the source does | Consequence |
|---|---|---|
| A follower acknowledges only durable entries | Yes, after `LogStorage.appendEntries` returns | Our storage syncs there |
| Term and vote are durable | Only with `syncMeta` | It is set |
| A term's entries have no gaps | `Node.apply` drops entries when the disk queue is full or a transfer runs, and accepts later ones | `RaftNode.appendEntry`; the first refusal ends the leadership |
| `onLeaderStart` comes once in a term, before `onLeaderStop` | A transfer that times out repeats it, and a leader that never committed gets only the stop | `StateMachineDriver` steps down or ignores the call |
| A snapshot is durable before the log is truncated | Only its metadata file is synced, and an error on closing a copied file is ignored | `SnapshotFiles` syncs each file and verifies it on load |
| A state machine's exception stops the node | Only in `onApply`; others are logged | Every callback halts the process |
| A disk error stops the node that has it | The sender's read error during a snapshot copy stops the receiver | The error code is replaced |
| Only monotonic clocks matter | Heartbeat delays subtract two wall clock readings | `RaftTimers` caps a delay at 1 s |
| A large snapshot can be copied | 5-minute timeout; a buffer that grows 1 KB at a time; a 1 s sleep when throttled; truncation during the copy restarts it | Longer timeout, larger buffer, own throttle, no automatic snapshot during a copy |
| An added member's catch-up is noticed | Not in an idle group, if its first response comes early (fixed after 1.4.1) | Empty entries during a change |
| A replica with an empty log can vote | It refuses pre-votes from outside its configuration, which is empty | It starts with the initial members |
| The library leaves the JVM's signals alone | It handles SIGUSR2, which Flight Recorder uses. A recording then lost most samples and left three dump files a second | `bin/fairbuzz` gives the JVM another signal |
| Background tasks always run | The pools have no queue and reject beyond 64 or 100 threads | Higher limits |

One trial copied a 1 GiB snapshot in 34 s at the default limit of 32 MiB/s, while the leader committed entries
of 27 times that trial's snapshot threshold.

Of the two other unreleased fixes, one is in a request processor that we do not use. The other releases a lock after an
exception in `stepDown`, for which we found no trigger.

A leader that read an entry for a lagging follower just as its segment was deleted reported a corrupt log;
[library-review.md](library-review.md) has the fix.

A snapshot file that became corrupt on the leader was copied, and stopped the receiver. An automatic rebuild would have
stopped one target after another. The sender now verifies its snapshot when a copy starts. Table files over 1 MB are
checked by size only, so a flipped bit in one is still copied, and stops whichever replica reads or compacts that block.

RocksDB runs without a write-ahead log, so a checkpoint must flush the memtable. Its header documents that the default
arguments always flush and that table files are hard-linked, and the Java binding passes the defaults (read in the
project's repository, not at the tag of 11.8.1).

## A follower that stays in the snapshot state

`RandomReplicaFaultsTest` once timed out on a follower that had returned with an old disk. Its rejection of pipelined entries arrived
after the leader had begun to install a snapshot. `Replicator` then released the snapshot and ignored the installation's reply, but kept
its state, which forbids another installation.

| Option | Result |
|---|---|
| Report a rejection of entries during an installation as a failed request | The first fix. It missed a rejected probe, and an installation that starts between its check and the library's lock |
| Replace a replicator that makes no progress for some time | Not built. It needs a timer in idle groups, and no timeout suits a snapshot copy of any size |
| After each response, check under the replicator's lock that it is replicating, has a request in flight or has a retry scheduled, and otherwise schedule a probe | Chosen: `StalledReplicators`. It does not depend on which response caused the stall. A current follower's acceptance skips the check, so a commit costs nothing more |

`StalledReplicatorsTest` holds the leader's requests and delivers the late rejection. With the first fix, its follower got no entry in
the 30 s after a rejected probe.

## A follower that is ahead of the offered snapshot

Random fault seed 604 left one replica without new entries for the last two minutes, so it kept three deleted rooms. During a partition,
its leader took a snapshot and truncated the log. By our reading of its files, the delayed entries then arrived, but their
acknowledgements did not, and the leader offered a snapshot that the follower had already passed. The library refuses to load that, and the leader cannot
probe below its first entry, so it offered the snapshot for ever. A test with lost acknowledgements reproduces the stall.
`RaftNode` now accepts such a snapshot without copying it.

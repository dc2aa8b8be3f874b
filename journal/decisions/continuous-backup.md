# Continuous backup

## Problem

A backup file was the only copy outside the cluster. In a trial, 152 of 212 rulings that players had seen were gone 30 s after a backup, and a host could not tell
which of its payouts a restore would undo. Meanwhile other features were adding stored data, so a design that knows each kind would soon lose one.

## What to ship

Only the last option was built.

| Option | Verdict |
|---|---|
| The feed, and the documents that it names | Public formats only, but no rosters, bans or idempotency keys. Each new kind of data needs an exporter and an importer |
| The Raft log, with snapshots | Exact at every entry. But the log holds each answer and seat, and a restore replays it with the logic of its release. Erasure truncates the log, which a slow follower would block |
| RocksDB's table files or write-ahead log | The stores have no such log, files differ between replicas, and a flush each second multiplies compactions |
| A journal of changed keys in the store | Survives restarts, but adds a write to each, and keeps player IDs on disk that erasure must then find |
| A journal of changed keys on the heap, and values from a snapshot | Chosen. It wraps the store, so any exported key is carried. A shard without an archive records nothing |

The journal's position is the Raft index, which all replicas share, so a failover needs no new copy. A snapshot stores the index of its last data entry. Raft's own snapshot index
also counts elections, and would make an idle shard look changed. The journal has 4 MiB; a follower that is further behind gets a new copy of that shard.

Result pages are the one write that replicas make at different times. Their keys count as written with the ruling. Otherwise a page would be sent up to three times, or
never after a failover. Only the primary exports: a read on a follower would pull its deferred entries into the burst.

**A wrong guess.** The first plan was to ship what `backup` exports. That export hides an open question's correct choices until its ruling exists, and the ruling does not
rewrite the body, so the archive would have kept the hidden version. The archive now holds raw values, and needs the scope `operate`.

## One restore

`backup --from` rebuilds each shard's store in a temporary RocksDB, and runs the node's own export on it. The result is an ordinary backup file, with a hash that
`--for-backup` can bind while the archive moves on. So the import, the feed gaps and the 410 rules are unchanged, at the price of one more command.

The alternative was to restore single shards into a running cluster, as [one mechanism with `recover`](recover-without-guessing.md#not-done-one-mechanism-with-restore).
It needs generations of Raft groups, and helps in neither case at hand: after the loss of every disk no cluster runs, and turning one shard back
would undo other teams' published rulings.

## A consistent point without a pause

A show's ruling, on its root's shard, depends on ranks in other shards, and their verdicts depend on it. No order of checkpoints satisfies both.

| Option | Verdict |
|---|---|
| Hold all shards, or their messages, during the cut | Exact, but adds a round trip to some ruling every second |
| Search for a consistent point at the restore | Needs each kind's invariants, and the feed must know at once what is safe |
| Read all shards twice | Chosen |

The second round starts after the first has ended, so it holds every cause of the first. The follower stores the second, and marks only the first's feed positions. If no shard wrote
a show's data between them, the second is consistent as a whole. Otherwise the rounds repeat for up to a second. After that the changes are stored, but the commit is no point, and marks nothing.
At first such a commit was a point, because a stalled backup seemed worse than a 410 for an unmarked event. But [one slow request](../bugs/inconsistent-archive-point.md) then gave a winner who could not be disqualified.

## Several writers

A lease needs clocks, and a lock in the cluster does not stop another cluster. Here a commit is the creation of the next object name, which succeeds once: a hard link, or
`If-None-Match`. Every request names the cluster's ID, because a restored cluster has the same shard IDs and often the same URL and keys.

- A writer that was paused beyond the history finds its next name free again. So it checks that the parent still exists, and expiry deletes the oldest first.
- That check alone left a hole, found by reading: in an emptied directory, the rejected commit became the head at the next reload, and marks went on. A reloaded head must now have the commit that it builds on.
- After `recover`, the follower exits. Going on would drop archived rulings from the newest point.

## Erasure

Rewriting objects would need knowledge of keys, and would end the restore of a room that was deleted by mistake. Merging old changes into the copy would spare the cluster a scan, but
needs a second compaction. Instead each shard is copied again once for each `--history-s`, while its changes keep flowing, and older objects expire. The bound is twice the history.

## Result

With 62,500 players, in three alternating runs each, no ruling took over 1,115 ms to be marked, of which the interval of 1 s is most. The p99 ruling wait was 1,879, 1,874 and 1,879 ms
with a follower, and 1,874, 1,876 and 1,875 ms without. The machine's CPU time was 972, 924 and 924 s against 971, 897 and 908 s, of which the follower took 9 s.

## Not done

- One shard without a majority stops the whole archive. The others could go on while none of them writes a show's data.
- Each period copies all data again, which at terabytes wants the merge above.
- Only SeaweedFS was tested, on loopback. A cycle has three sequential requests to the store, so a distant one adds their round trips.
- A backup file with a read-only key still waits for withheld rulings.

**Tests.** `ArchiveWriterTest`, `ContinuousBackupIT`, and `RandomHistoryTest`, which compares a continuous backup of each random history with the store.

# Independent check of the continuous backup, scoped keys and one URL

A model that wrote none of the code operated real node processes on one busy machine. It followed the manual, and read the
archive's source to choose faults. Each result below is from one run, with scripts that are not in the repository.

## Faults that it found

| Fault | Cause | Remedy |
|---|---|---|
| The store returned to an earlier snapshot under a running follower. That printed `the archive is current` and marked 19 of 19 events as archived, but `--from` failed | `appendCommit` noticed the missing parent only after writing. The follower then took its own commit for another follower's, and checked only the oldest commit | The head must also have its parent. Otherwise every shard is copied again |
| `--until` could miss the points before a missing commit (found by reading) | The binary search took each missing sequence for an expired one | It searches the listed commits |
| `--until` fails if the newest commit is corrupt, contrary to the manual | The search reads that commit | The manual says to move it away. Skipping it would silently select an older point |
| The SDK ended a Node.js 20 process at a handshake that got 503 | The `ws` package throws an `error` without a listener | The SDK listens, and the manual names the package |
| A node of 0.4.0 answers `archived=true` with all events | It ignores unknown query parameters | The manual says so |
| A read-only key gets 500 for a checkpoint of changes | The filter of withheld rulings cannot parse those pages | Open. Only an `operate` key learns the random ID |

The follower still does not read its objects back. Checking every commit at each takeover was rejected: a day has up to 86,400.

## One show through every operation

Nodes in three zones ran behind `deploy/haproxy.cfg`, without TLS. Up to 72 SDK players, with reactions 25 ms apart, played two shows
of six rooms and six other rooms. Every third ruling was withheld, and over half got a judgement. Two followers with `--history-s 30`
wrote one directory, and every 4 to 12 s one of them was killed or paused.

| Phase | Rulings | Of shows | Longest time from opening to ruling |
|---|---|---|---|
| No fault | 40 | 5 | 2.2 s |
| Rolling restart of three nodes | 167 | 21 | 1.4 s |
| SIGKILL of a zone's only node | 120 | 15 | 2.5 s |
| Scale-up to six nodes | 214 | 26 | 2.0 s |
| SIGKILL of a zone's two nodes | 271 | 39 | 2.1 s |
| Scale-down to three with `node.scale_down_file` | 168 | 23 | 3.1 s |

None of the 980 rulings had a wrong winner, by the players' own clocks with a tolerance of 5 ms, or lacked an answer. 16 honest winners
were flagged; all players shared one process on the overloaded machine. Then every process was killed and every data directory deleted.
The restored cluster had all 2,667 events that a consumer with `archived: true` had received, and 971 equal rulings. The other 9, and
2 judgements, were not yet archived; those rulings got 410. Seven of eight standings equalled an earlier read, and the eighth had none of its version.

An earlier run reached the last kill, where the SDK's fault ended the script before its checks.

## What else held

- **Archive.** With `--history-s 5`, erased players and a deleted room left the bytes after 9.9 s, and an expired room later. Failing writes
  (a file-size limit) stopped `archived_position` until they worked. An emptied archive, a crash of all nodes, a flipped bit and `--until` behaved as
  documented. A restored cluster was refused by the old archive. A follower that started before the restore wrote an archive that restored again.
  Withheld rulings and their regrades stayed withheld through a restore.
- **Keys.** All 92 routes matched the table of scopes with 11 keys. The namespaces `quiz`, `quiz-`, `quiz-2` and `q` shared nothing through lists, cursors,
  feeds, bulk calls or idempotency keys. No `GET` gave a read-only key a withheld result. Newlines in paths, names and `traceparent` reached no log.
- **Revocation** held for a long poll, a node that was down, a new node, and a node that restarted alone.
- **A mixed cluster** with 0.4.0's key file kept playing. The new node refused the new features with 409, and the follower waited for the upgrade.

Not run: S3, TLS, containers, browsers, load, a really full disk, and `recover` under a follower.

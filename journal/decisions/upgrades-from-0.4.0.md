# A rolling upgrade starts from 0.4.0

**Problem.** Release 0.4.0 could run beside 0.2.0 and 0.3.0. A review counted 58 conditions on the protocol version, many in the waiting rules,
and several known issues needed an old node. Each new rule would have needed a variant for each old version.

| Option | Verdict |
|---|---|
| Keep every path | The waiting rules could not be replaced without keeping the old ones too |
| Require 0.4.0 for stored data as well | Users would have to install each release in turn, and an old backup would need an old release |
| Delete the writers of old versions, and keep their readers | Chosen. Data of every release opens once all nodes are stopped |

A node treats a recorded version below 4 as 4. That is safe because its handshake refuses every older node. The migrations of rosters and
idempotency keys already waited for version 4, so they now start at once. A member that never returns no longer delays them.

**What could not be deleted.**

- The readers of old message shapes. A node of 0.4.0 assumes version 2 until it has a cluster map.
- The deletion of a replica's commit file, which 0.3.0 leaves outdated. It looked like a mixed-version path, but it concerns stored data.
  It now tests the version in the stored map, because the effective one is never below 4.
- Eight regression cases ran 0.2.0 beside a new node. Three now run against 0.4.0. `StoppedUpgradeIT` has the stored-data checks of the rest.

**A limit.** A node cannot tell a stopped upgrade from a rolling one before it has written to its directory. So a node that is upgraded too
early has format 4 at once, and can go back only to 0.4.0, which is the step that it skipped.

**Backups.** Release 0.4.0 marked a page only if it held a value that 0.3.0 would misread, which took a decoder for each such value.
Forgetting one would let an old release restore a wrong result. A page now states the cluster's protocol version. The cost is that 0.4.0
also refuses a new backup that it could have read.

**Directories.** A node raises its directory's format when its cluster map says 5, but a shard's log can reach it first. So each record of
version 5 follows a one-byte prefix, at which 0.4.0 halts. Without it, 0.4.0 would decode a ruling's new field as its next ones.
A snapshot that arrives before the map has no such mark. Going back at that moment is already excluded, because the upgrade has ended.

**One descriptor.** Six classes each listed the request types to decide their routing, connection, cost, fencing or use after a restore, most
with a default branch. A new request could silently be unfenced. `RequestDescriptor.of` is one switch without a default. A method on each
record was the alternative, but it spreads the table over 500 lines. The classes that carry a request out still match on its type.

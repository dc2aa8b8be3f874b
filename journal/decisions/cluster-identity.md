# Cluster identity

**Problem.** In 0.1.0, a node with its own keys and another cluster's data directory had its heartbeats refused, but its
Raft traffic was accepted. Its higher terms won, and 30 of 30 published rulings became 404 on every node.

| Option | Verdict (only the last was built) |
|---|---|
| The authority's fingerprint as the identity | A cluster founded again, or restored, with the same keys looks identical, and a new authority would orphan the data |
| A `cluster.id` setting from `cluster init` | Existing clusters lack it, and it is copied with the keys |
| The ID in every Raft message | Costs bytes on a round's path, and leaves gateway and host traffic unchecked |
| The map's random ID, in each connection's hello and in each replica's directory | Every 0.1.0 directory already stores it. The cost is one string comparison for each frame |

**Founding.** The ID exists only once the control group has committed its first map, and that needs Raft. So two nodes
without an ID exchange everything, and a node without one exchanges only heartbeats with a member. On learning the ID, a node
writes it to its control replica and closes its connections. A control log that has no ID at a start is discarded: it could
belong to any cluster, and the recovery rule already handles an empty disk.

**Who is the odd one?** Both ends of a refused connection see the same mismatch, so neither may exit for it. The first plan
was to leave the foreign node unready. That fails for the directory of a one-node cluster, which elects itself and would
answer 404 to valid keys. A starting node therefore exits if most of its configured seeds have another ID.

**Left open.** A shard that was copied into a format 1 directory before the migration has no owner to contradict. Neither
has a single copied log file. The [replica digest](replica-digest.md) covers only entries after the upgrade.

## Protocol versions

A 0.1.0 client takes any frame for an acceptance and would reconnect without a delay, so a new node closes its connection
without a reply. A 0.1.0 node quotes the text of `node-id` when it differs from its ID. Appending "in stored format 2, which
needs Fairbuzz 0.2.0 or later" to that file makes the old release explain its own refusal.

One run with three 0.1.0 nodes: with n1 upgraded, both sides logged the versions, n1 stayed unready, and the others served 9
rulings unchanged. With all three upgraded, each returned the same bytes.

# Wrong join codes made a node refuse valid ones

- **Found by** the author of the join codes, as a known issue.
- **Cause.** A node could tell a valid code from a wrong one only by asking its shard, and all codes that it had not served shared one limit of such lookups.
- **Fix.** At that limit, the node looks the code up in its own replica. A code that it has returned to a host counts as known too.
- **Test.** `join-code.spec.js`: "valid codes are accepted while wrong codes exhaust the limit".
- **Cost.** One read of the store for each refused request. The limit protects the primaries, and does not slow guessing: that already held for every code that a node had served. A code has 40 random bits.
- **Still open.** A node without a replica of the shard, in a cluster with more nodes than replicas, refuses a code that it has never served.

# A retried write took effect twice

- **Found by** a model tester of the host clients, and by a history checker.
- **Symptoms.** An unban whose response was lost also lifted another host's later ban. A ban that was committed just before a
  failover got 409 `stale_fencing_token`. A delayed invitation listed an erased player again, and a delayed bulk announcement
  restored an older list.
- **Cause.** A stale token cannot tell "another write came first" from "my own attempt applied, and another followed". Nodes
  and clients took it as the first, and repeated the write. Invitations and bulk announcements had no token at all.
- **Fix.** All attempts of a call share an `idempotency_key`, which a node generates if the client sends none. The record that
  has the effect also stores a hash of key and command, so a retry gets success without effect, also from a later primary. A
  stale token is reported only after a commit, and then means that no attempt with the key applied or will. The cluster map
  holds the same hashes for drains. Both clients also fence invitations and bulk announcements.
- **Tests.** `RepeatedWriteTest`, `FencedWritesTest`, `RoutingShardClientTest`, `HostClientTest.allAttemptsOfAWriteShareOneKey` and `host-client.test.js`.

| Option | Why not |
|---|---|
| Fail the call after an ambiguous attempt and a stale token | Every write in flight at a failover would fail |
| Keep the keys in the primary's memory | A failover is the usual reason for a retry |
| Use the token as the key | Tokens are shared, so a new call with an old token would get a false 204 |
| Declare the parameter on each OpenAPI operation | Changes the signatures of generated Java clients |

**Cost.** Three small stored values for each write, for a shard's last 262,144 writes. One more request for each batch of
invitations, and one for each shard of a bulk announcement.

**Limits.** Keys are ignored until the cluster has protocol version 4. Until then, a node answers 503 for a stale token that its
own attempt may have caused.

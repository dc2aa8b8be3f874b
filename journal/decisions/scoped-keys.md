# Scoped keys, revocation and the audit trail

**Problem.** In a trial, another team's key voided and deleted a prize room, and nothing recorded it. A key was either full or read-only.

## Where a room's namespace lives

| Option | For | Against |
|---|---|---|
| In the room's header | IDs keep their form | Every route needs a read before its check. A deleted room has no header, so its feed events and its 410 need a new tombstone format. A list scans every other team's rooms |
| **In the room ID** | The check is a string comparison before the body is read, and reveals nothing about existence. Tombstones, feed items, backups, tokens and certificates already hold the ID. The store sorts a namespace's rooms together, so a list is one range scan | A room cannot move, and players see the namespace's name |

Only the second was built. The feed is filtered on the serving node, so a team's long poll also ends at another team's event. A filter on the shard would save those
requests, but needs a new node message and wake-ups for each namespace.

A route that forgets its check must fail closed. The scope is a required component of `Route`. A route without a room or show in its path refuses every key
with a namespace, unless it calls `allowNamespaces`. `ScopedKeysTest` calls every registered route with each key that it must refuse.

## The time of an event

Applying a record reads no clock, so the time must be in the log.

- A wrapper around each record would have changed every `instanceof` on rulings and releases.
- A separate record at the start of an entry leaves state between entries, which no snapshot holds. A primary whose cached map still has protocol
  version 4 writes none, and replicas would then stamp different times.
- **Chosen:** 9 bytes before each entry. An entry without them has no time, on every replica.

## Revocation

The control group's map holds the ID and the secret's hash. The ID alone would let a leaked plain key return under a new name. The hash alone would miss a node
whose file gives the ID another secret. Heartbeats spread a map only once a second, and prove nothing to the caller, so the serving node asks every member to confirm its map, and
reports those that did not. A revocation is permanent, so it needs no fencing.

## `KeyRevocations` stays

It decides which keys an *invalid* key file revokes. Two shorter rules were considered again:

| Rule | Fails |
|---|---|
| A key stays if the text has it outside comments | A key that was moved to `read_only_api_keys` or `old_api_keys` keeps its rights |
| A key stays only between its list's name and the first `]` | One stray bracket refuses valid keys during a show |

The manual of 0.4.0 promises both behaviors, and `ClientSecurityTest` checks them. The class gained one line for scoped keys. `keys add`, `remove` and `revoke` now avoid
edits by hand, so a later release can withdraw the promise.

## The log line

The logger waits up to 10 ms for its output, so a thread of its own writes the lines. They hold no player ID, because an erasure cannot reach a log, and no
parameter long enough to be a secret. Requests without a valid key are not logged, so that strangers cannot fill the disk.

## Minted tokens and drains

A backend mints a token without any request. Two histories in which it gives the token 24 hours or a year are equal for the cluster until the token is used, after the drain.
So a drain must either be refused for ever once a room was read, or strand one of them. The guarantees state this as a limit.

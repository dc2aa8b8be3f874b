# Writes that outlive their client

## Problem

A ban timed out at a paused node and succeeded at the next. The host lifted it. The first node resumed, read the request from
its socket buffer and banned the player again. Removals, invitations and drains also have an inverse, and an abandoned close
can follow a refused one. A node's own retry to a paused primary has the same effect.

## Options

Only the last two were built.

| Option | Result |
|---|---|
| A deadline in the request | Needs synchronized clocks |
| A stored ID for each request | Stops only a copy of a write that succeeded, not one whose every attempt timed out |
| A stored revision for each player | Exact, but needs a new log record and stored value, tombstones for removed players, and another mechanism for drains |
| A fencing token: the leader's term and write count | Exact, and stores nothing, because a new term invalidates all tokens. One class serves shards and the control group. It costs the client a request |
| The node takes the token, and then checks that its client is still connected | Protects every HTTP client that closes its connection after a timeout. It costs one request to the leader and 1 ms |

The connection check alone is not enough, since the node can pause right after it. With the token taken first, that is harmless.

## Limits

The first two were removed later: see [write-after-refusal.md](../bugs/write-after-refusal.md) and [repeated-writes.md](../bugs/repeated-writes.md).

- Openings and judgements are not fenced. They have no inverse, and an opening is on the round's path. An abandoned opening can
  therefore still succeed after its retry was refused with `previous_question_open`. Judgements give the same winner in any
  order, and a closed room refuses them.
- The clients send no token with invitations. A delayed one grants nothing, but lists a removed player as `invited`.
- Nothing is fenced until every node is upgraded.

# Review of the changes for shows and capacity

A model that wrote none of the code reviewed commits 0d520bae to 573f7a2d: the changed tests, the arguments for limits, compatibility with release 0.4.0, and the manual.
It read the differences of the existing sources, but not the new classes of shows. It ran `duplicates` and unit tests of the core, and no cluster or simulation.
The [earlier review](review-of-replaced-tests-and-limits.md) defines its criteria.

## A divergence of replicas

The tolerance of `exceeds_round_trip` rose from 20 to 34 ms, as the earlier review had suggested. A timely answer's verdict is logged, so that looked safe.
But a late answer is logged only as `late`. Each replica checks its round trip when it applies that record, a disqualification or an erasure, to find the late winners.

So a late answer that exceeded its round trip by 21 to 34 ms took a feed position on a new replica, and none on one of 0.4.0. All later positions would have differed,
after a rolling upgrade or a replay of an older log. `EarlierRecordsTest.lateAnswerHasTheToleranceOfItsRulingsVersion` showed the extra position.

| Fix | Verdict |
|---|---|
| 20 ms for every late answer | An honest late winner with a coarse clock would go unreported |
| A new record for late answers | Correct, but needs a format for one bit |
| **20 ms unless the question's ruling has protocol version 5** | Chosen. Such a ruling is written only once every member reads that version |

The unreleased commits are not covered by that rule. No other limit that a replica evaluates has changed.

## Other upgrade paths

By reading, none changes the effect of a record of 0.4.0, or reaches a member that cannot read it.

| Change | Why it is safe |
|---|---|
| Shows and `on_release` | Their requests and records need version 5. Stored values gain their new fields only in such a question |
| Several shards for each node | The count rises only once every member reports one. 0.4.0 ignores the new JSON fields |
| Ties by the first 8 bytes of the hash | Equal prefixes still compare the whole hash |
| A commit reuses the fork's slot | It needs an equal player and answer, as before |
| `StandbyState` | It is sent only for a player with a standby, which needs version 5 |
| `standby_permit`, and longer ping intervals | Clients of 0.4.0 ignore unknown fields, and have no standby, so they keep their interval |
| A second `welcome` at the end of an upgrade | The SDK of 0.4.0 emits the event once. Its protocol did not say that the frame can repeat, so other clients may not expect it |

## Tests

| Change | Verdict |
|---|---|
| The checker's tolerance, and the boundary values of three tests, moved by 14 ms | Accepted. The documented limit moved, both sides of it are still tested, and an overstated time gains no rank. The rule for an eligible answer is unchanged |
| `StandbyTest`: a player who timed out 3.3 s before the opening is awaited | Accepted. It is a documented longer wait that saves an answer, and the old assertion remains for 8.3 s |
| `resumed-connection.txt` expects no dials, and `connections.test.js` a resend after 1.5 s | Accepted. Both follow a documented change of the clients, and a new scenario checks that the dials resume |
| `RandomFaultsTest` omits `stall_players` | Accepted. Every seed draws the same faults as before |
| The recovery simulation stops no removed node; `load-balancer.spec.js` has another fault | Stricter |
| `rosterMigrationUndoesNoRemovalThatOverlapsIt` | **Not as strict** as the case that it replaces: it passed without the check that it tests. Only a unit test guards that check |

These changes were not declared:

| Change | Verdict |
|---|---|
| The generator applies a link's whole delay from the first welcome | Stricter. Earlier figures of slow links are not comparable |
| The generator starts after 90 s without the missing standbys, where the run used to fail | **Looser.** No history check changed, but a run no longer shows that every standby can join, and its report does not count the missing ones |
| A local node without pinned CPUs gets at most 4 processors | **A gap.** Local clusters keep one shard for each node, and no integration test sets `node.shard_count`. So none covers the default of a large machine |
| `GameMutationTest` searches 400 seeds, not the 60 that `GameSimulationTest` passes | Looser, in a new test. A mutation may now escape the default seeds, although all 20 fail by seed 16 at present |
| The simulation skips a room's digest, outcome and history checks in a show's question | Accepted. `ShowChecker` replaces them, and ordinary rooms keep theirs |
| `MutationTest` follows renamed code | Accepted. Every mutation remains, and eight are new |

## Limits

| Argument | Verdict |
|---|---|
| Both connections of too few players for an alarm stall | A proof for as many players as usually vanish. That was 0.6% of a node's in one run, so the margin up to 2% is a **cost choice** |
| A stall of exactly the threshold is missed in 1 of 300 seeds | **Cost choice.** Awaiting a whole round of pings is exact. One scenario also does not support the manual's "under 1%" |
| Both connections share an HTTP/2 connection | **Cost choice.** New TCP connections work, and [a sandboxed frame opens one](one-url.md#websockets-over-http2) |
| The only clients of the replicas' nodes vanish | **Cost choice.** The lost player knows no other endpoint only because the service announced none, although another node hears clients |
| Two recoveries draw one epoch | The collision is unavoidable. Its harm is a **cost choice**: it needs a message between the two histories, and a starting replica already tells them apart |
| Two of under 50 players vanish at once | Holds, and costs only time |
| An outage of over 40 s after the last single client | Holds. No byte reaches a node in either history, and the winner is not verified |
| A winner is verified although a player timed out | A cost choice that changes no rank. The manual states it |

The first five are [known issues](../../docs/known-issues.md) again.

The timeout after a frozen node uses the ping interval of the primary's node, not that of the frozen one. If the frozen node had far more players, and a player's standby stalls too,
the room can rule up to 6 s too early. That is from reading, and was not reproduced.

## The manual and repeated code

- The table of timeouts omitted the 6 s that a large node's ping interval adds, and the manual understated how long permits can postpone a standby. Both are corrected.
- The figures of [gateway-costs.md](gateway-costs.md), [primary-cost.md](primary-cost.md) and [shards-for-each-node.md](shards-for-each-node.md) come from a generator in C that was not in the repository at the review.
- `duplicates` lists 86 pairs with a new side, 71 of them by shape alone. The 30 largest are encoders, record components and test set-ups, and repeat no decision.

# Shows: state, records and recovery

## The problem

Release 0.4.0 could not run a national prize. Rooms revealed the answer at different times. A bot that hid 800 ms was verified in a weak room, and would have
won nationally. One room stopped at about 200,000 players, because one thread serves it. This entry covers the replicated state; the merge and the API have their own.

## The root is a room

A show needs a creation key, question bodies, a ruling with judgements, withholding, a feed, retention, deletion, erasure, backups and the age of its open
question after a failover. A room has all of these.

| Option | Finding |
|---|---|
| A separate state machine | No special cases in the room's code, but each of those features a second time |
| **A room without players, with the ID prefix `s`** | Chosen. It differs in four places: its questions are scheduled first, it has no `RoundDriver`, its ruling and its successors come from outside, and it takes no joins |

A hidden partition is a room with the prefix `p`. It is not listed, and adds only late winners to the feed.

## A seal is a withheld ruling

A room's ruling is already durable, final and checked by each replica. So a show's ranking is a function of the rooms' rulings, and no step of the merge needs a log of its own.
A room ranks every accepted answer, and the show applies the cutoff of buzzer mode. With a cutoff in each room, dropping a player's second answer could raise the show's cutoff above a room's.

| Record | Shard | Effect |
|---|---|---|
| `ScheduleShowQuestion` | Root | The host's 201. Every question is scheduled, most for now |
| `OpenQuestion` | Root, then each room | A room's `ShowSlot` makes a second opening void |
| `Ruling` or `SkipShowQuestion` | Room | The seal |
| `StoreShowRanks` | Room | Positions and flags. The first write stays |
| `RuleShow` | Root | The ruling. It also releases, unless that is left to the host |
| `ApplyShowVerdict` | Each shard | The ruling, its judgements and its release. Frames follow |
| `MarkShowDelivered` | Root | Ends the retries, and lets the next question open |

The ranks are stored before the root commits. The other order saves a commit, but a committed ruling would then depend on a later merge, and erasure and deletion on that.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The show's first prompt | Its lower bound is the root's proposal. One round trip converts that to each primary's clock, and a room adds the difference to each answer's prompt delay. Flags and verification then need no code for shows | The coordinator's first send, which a deposed root can date after its successor's prompts |
| One seat in a show of rooms | The fastest accepted answer counts, right or wrong, as the first answer does in a room. The merge sees equal tie hashes | A registry, which puts another shard on the path of every join. The first room by ID, which ignores a player who moved and left a seat behind |
| Ties | The hash of show, question and player, in the rooms too | Each room's hash, which a verifier cannot compute for a hidden room |
| A read-only key's feed | Events of an unreleased question are appended at its release, for every key | Stopping its cursor, which `on_release` makes unlimited. Skipping, which loses events |
| Elimination | Each room reads its own results at the opening. The root replaces a voided question with that question's own rule | Lists, which stop at 10,000 |
| Membership | None: each request names its rooms | A room in at most one open show, which needs a commit on every shard at creation and at the close. See the limits |
| Erasure | Waits for the room's verdict, so that every merge sees the same seal. An erased answer is never verified as a successor | The room's margin, which is the weak room's problem again |

## Recovery and restore

A room whose history was cut counts as `time_limit`, so it is never silently left out. A primary with a withheld seal asks the root every 10 s. The root repeats a lost verdict.
If the root has lost the question, the rooms void their seals, because they could otherwise never close. One that awaits the host's release [stays withheld](../bugs/lost-show-question-published.md). A backup holds which rulings await a release, and no scheduled body.

## Missed at first

The simulation found the first two, and a model tester who had not written the code found the others on real processes.

| Fault | Cause and fix |
|---|---|
| A win was verified after a gateway's pause of 145 ms | A room discounts the time for which its only gateway had the question. In a show, others have it too |
| A close got 404 after the opening's 201 | The question awaited the last delivery. The reply now awaits the opening, and the close is retryable |
| After a room's deletion, a disqualification passed over its answers and verified a slower player | A room is now deleted only after the close of its shows |
| A closed room reported no late winner after a disqualification | It does while the show can be judged |
| A void eliminated survivors who had no seat at its opening | Rooms hold only their seated players' part of each list. A first fix in the rooms failed at least 6 of 1,500 seeds, of which the 3 that we read admitted an ineligible player, so the root resolves it |
| A restore published unreleased rulings, without their feed events | The list of withheld rulings was in no backup, because only a timer had released one before |
| Erasure kept a huge game's answers past the cutoff | A partition ranks them, but the show does not |

We also guessed that partitions could expire by themselves. An empty one would have closed before a scheduled question, so the root's expiry now ends them.

## Measured

Applying a verdict looked up each room's unfinished results in a list, which is quadratic in a shard's rooms. A map, and skipping the search for late winners in rooms
without a late answer, were measured together: 4,000 rooms, 12,000 players and 3 local nodes, 6 questions in each run. The table gives `seal_to_rank_ms`, p50 / p99.
Other work overloaded the machine, so only the direction counts.

| Load average | List | Map |
|---|---|---|
| 24 to 28, separate builds | 228 / 425 | 126 / 305 |
| 60 to 70, alternating | 729 / 1,327 | 369 / 793 |
| 59 to 106, alternating | 439 / 997 | 575 / 917 |
| 85 to 103, alternating | 805 / 1,331 | 423 / 755 |

## Limits

- Two shows that open at once in the same rooms can each hold rooms that the other awaits. Both can then reach the time limit after 60 s.
- A player with two seats has a second attempt after a false start, and a late answer from the second seat can be reported as a late winner.
- Without a ranking, a late answer is compared with its room's fastest one, so more are reported.
- After `recover`, a read-only room gives every later question `time_limit` until it is closed.

Grading and standings can be functions of `ShowResults` and `ShowVerdict`, which each room stores, as elimination is.

## Tests

`ShowTest` covers one shard in virtual time, with a failover after each commit. The simulation's `SHOW` game covers several shards under faults. `ShowBackupIT` restarts every
node with an unreleased and a scheduled question, and restores a backup.

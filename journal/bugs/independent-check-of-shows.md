# An independent check of shows, the alarm's census and large nodes

A model tester that wrote none of the code listed the promises of [shows](../../docs/shows.md), and checked client records from 3 to 5 real nodes
against them with its own full sort. It read the source to choose its cases. The machine was overloaded, so no duration here is a benchmark.
The scripts were temporary, and are not in the repository.

## Finds

No fault of a node broke a show. Most finds combine a show with something that a room already did: deletion, close, erasure or restore.

| Find | Cause | Now |
|---|---|---|
| After the runner-up's room was deleted, disqualifying the winner made the third player a verified winner. A winner in a deleted room could not be disqualified | Successors and late winners are gathered from the rooms | Fixed: a room outlives its open shows, also past its retention |
| A restore published an unreleased ruling to read-only keys, but never to the feed | No backup held what was withheld | Fixed: it awaits its release |
| An erased player's wrong, unranked answer in a huge game was still returned, with its choice | A partition ranks every accepted answer | Fixed |
| A voided question eliminated survivors who had no seat at its opening, or whose busy room was skipped | The survivors were its eligible seats | Fixed: its rule of admission applies again |
| A closed room hid a late answer that beat a disqualified winner's successor. After the first fix, disqualifying that late player did not clear it | A closed room took no part in its show's judgements | Fixed |
| On a 900 ms link, the main connection was reset and the standby stalled 700 ms later. A slower player was the verified winner in 6 of 40 cases | The silent standby's timeout left no time for a rejoin | Fixed: 0 of 50 |
| A creation with an unknown room used up its `idempotency_key`. A room's own opening got 200 for a show's question with an equal body | Not investigated | Fixed |
| After a restore, a ranked player's answer got 404 instead of 410, in 4 of 12 shows that played during the backup | The player's shard was saved before the question, and the root's after its ruling | Fixed: a room that lacks its part answers 410, unless another room has the ranked answer |
| Two shows that opened together in the same rooms both ended without a winner after 60 s, at the first attempt | Each held rooms that the other awaited | [Known issue](../../docs/known-issues.md) |
| After `recover`, a show accepts questions that cannot have a winner | A read-only room counts as one at its time limit | Known issue |
| `missing_count` is 0 although the host's close skipped a busy room | That room never opened the question | Known issue |
| A survivor who changes rooms is eliminated. An old outcome gets 503 while any room's shard is down | Both are stored in the rooms | Stated in the manual |

## Attempts that broke nothing

**Faults.** Seven runs on 5 nodes played 330 questions, each with one fault. The last 87 followed all the fixes above.
The shows had 15 rooms with 215 seats, or 250 players of a huge game. Reaction times were multiples of 5 ms, so most answers tied.

- The faults: a kill of one, two or all nodes, SIGTERM, a pause or partition of one or two, an emptied disk, and a node that ran an eighth of the time.
  Half chose the root's primary. They were timed for the opening, the answers, the last seal, the release or a disqualification, by the client's clock.
- The questions mixed buzzer mode, `on_release`, `open_at` and `survivors_of`. Every opening was sent twice at once. Four player IDs had several seats.
- Every ranking, cutoff, count, successor, eligibility and player's rank equalled the tester's own. No answer was refused, and no question opened twice.
  Each node returned the same rulings at the end, and the feed had each once.
- In the last five runs, every verified winner had answered within the margin of the first prompt that any player received.
- One run of 72 questions used a private build that splits a merge at 16 entries, because a small game otherwise has one ranker.

| Other attempt | Result |
|---|---|
| 49 paths with a read-only key on each node, and a backup, while a question was scheduled, partly sealed and withheld. Reloads and a spectator | No rank, choice, winner or digest |
| An ordinary room's withheld ruling through a kill of all nodes | Withheld until its release |
| A part without a majority for 75 s, before and during a question; a close, void, release and deletion meanwhile | The ruling waited, and no room was left out |
| A bot that hid 800 ms in a weak room, also as an erased successor; a winner in a room that opened 2.5 s late | Flagged, and not verified |
| 80 questions with random voids, disqualifications, extra lives and absences, against a model of elimination | Equal |
| 20 concurrent disqualifications; 30 scheduled questions through a kill of all nodes | Each successor was right; each question ranked both players |
| A drain during play; `recover` with open and withheld questions; three backups during play | No ruling changed |
| An upgrade from 0.4.0 with one rollback, growing from 3 to 9 shards; its SDK in a huge game | Shows got `upgrade_incomplete` until the last node. The SDK reported the show's ranks |
| 10,000 rooms; 10,000,000 expected players; invalid fields | Right results or clear errors. With an 8 KB prompt, those rooms on 3 nodes took 10 s to rule, and an honest successor was flagged |
| 288 faster players with one stall or reset each, on links of 14 to 900 ms, beside 4,500 idle SDK players on their node. 72 were in a 6 s stall of 3% | Only the one loss that led to the find above |
| 2,400 SDK players for 30 questions, while one node ran a fifth of the time and another joined | Every answer was ranked. The slow node was reported and relieved |

## Wrong guesses

- A scheduled question's body is stored like a ruled one's, so the tester expected it in a backup. The export omits it. The first test of this
  could not have failed, because it searched the compressed file; a control showed that.
- An erased answer has rank 0, at which the search for successors stops. That search skips erased answers first.

## Not covered

More than 4,500 players, several machines, TLS, a real browser, the host clients, and a cluster in which every node is overloaded.

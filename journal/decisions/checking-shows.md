# Checking shows

## The problem

A show promises one exact ranking across rooms, that nothing leaks before its commit or release, and that no room is left out. The history checker judged one room at a time, on the worker that
played it. The simulation had no request between shards, and opened no withheld question.

## The checker

| Option | Finding |
|---|---|
| Check each room, and compare the show's ranking with a merge of the rooms' rulings | A huge game hides its rooms. It would also repeat the product's own algorithm, and trust the seals |
| Each worker reads the whole ranking and checks its own players | 192 workers would each read a million entries for each question, and none could sort all answers |
| **One process checks the show as one room, and sorts the answers that the players recorded** | Chosen. A show orders ties like a room with the show's ID, so every check of a room applies unchanged: eligible answers, refusals, flags, verification, successors and late winners |

`ShowChecker` adds the openings, the secrecy and the eliminations, and `ShowRankChecker` the full sort. The sort takes times from the players' receipts. It uses the ranking only to decide whether an answer was
accepted whose player vanished before any reply. `ShowCheckerTest` has 23 defective histories, at least one for each check.

The price is memory in one process. For 110,000 players and 3 questions, the histories took 34 MB, and the check 8 s and 350 MB of heap (one run). So `bench/machines --collect` uploads them to one machine.

## Dating the last seal

| Option | Finding |
|---|---|
| The last answer that a room needed | Wrong whenever somebody vanishes, as somebody always does among 100,000 players |
| A long poll of every room | 4,000 requests at the peak, and impossible for hidden rooms |
| The coordinator's own stage timers | They start one message after the last seal, and end before the frames are written |
| **A gauge with the wall-clock time of a node's last ruling** | Chosen. The host scrapes it 2 s after the ruling. A node that does not reply can only lengthen the measure. On separate machines, the offset between clocks enters it |

## The simulation

Shows and bulk openings have seeds of their own, so the seeds of ordinary rooms are unchanged. They run the production root, coordinator, parts and rankers. The steps of the API node for a bulk opening and a disqualification are modelled.

Most steps of a show last for milliseconds, so a fault at a random time rarely meets one. `StepFaults` aims one at the k-th step of each question. With faults at or shortly after a step, 12 of 14 mutations of shows
failed within 60 seeds. The other two report ranks before their commit, and ignore the show's first prompt. Both need a leader that acts on a proposal and then loses it or is slow to commit it. Half of the seeds now cut off a leader exactly at a proposal,
and those two then failed at seeds 32 and 3.

A simulated game has too few answers for a second key range. One test compiles the planner with ranges of 4 entries, and requires that no seed fails. That needed no setting in the product.

## What the checks found

| Found by | Fault |
|---|---|
| 1 of the first 1,000 show seeds | **A wrongly verified winner.** A room does not count the time in which only one of its gateways had the question, because no second token can have seen it. In a show, another room has. A gateway that was paused for 145 ms gave a prompt delay of 7 ms |
| 1 of those seeds | A host got 201 for a question and then 404 for its close, while the opening awaited the previous verdict's delivery |
| The first run on real processes | No player got `room_rank`: the frame encoder's fast path omitted it. The simulation has its own encoder, and could not see this |

With those fixed, 6,000 seeds of shows and 4,000 of bulk openings passed, and so did 400 of shows in small ranges. All 20 mutations fail by seed 16.
On 4 real nodes, a show of 60 rooms in buzzer mode and a scheduled huge game each passed 14 questions with `--random-faults`, at about 2,000 players (one run each).

The checks missed that a voided question eliminated the players who had no seat at its opening: they allowed either admission for such a player. A model tester found it on real processes.
The rule is now exact, and the earlier code fails 166 of 2,000 seeds.

## Wrong guesses

- We expected `room_rank` to count only the answers that the show ranks. A room ranks all that it accepted, also past the show's cutoff.
- We took a `recap` frame for a leak, which failed 76 of 500 seeds. It holds only the player's own choice.
- We derived eliminations by player ID. A player in two rooms survives only where the answer counted.
- We expected a show at its time limit to equal a room at its own. It merges nothing, so its cutoff stays at the window, and each room compares late answers with its own fastest one.

## Not covered

- The simulation has no room that asks its own questions between those of a show, no room in two shows, and no erasure, deletion, recovery or restore of a show. `ShowTest` scripts most of those, without random faults.
- A question that the host closes or voids early is checked for its ranks, secrecy and admissions, but not for lost answers.
- Late winners are not checked in a show at its time limit, nor for a player whose answer in another room was accepted.
- With several workers, a verified win is checked against the winner's true reaction time, but not against the show's first prompt. The simulation checks both.

# An independent check of withholding, the upgrade and recovery

A model tester that wrote none of the code listed the manual's promises, and checked client records from real processes against them.
Clusters had 3 to 5 nodes on one overloaded machine, so no duration here is a benchmark. A reboot deleted the node's watermarks;
no run dropped unsynced writes. The scripts were temporary, and are not in the repository.

## Finds

| Find | Trigger | Result after the fix |
|---|---|---|
| 6 of 6 published rulings gave 404 and could be reopened, and two nodes later exited | A planned stop named a witness, and the disk was copied. The witness was paused during a truthful `confirm-disk`, and later accepted the copy. The manual required a stopped node, but `status` and the command did not | The command refuses. With the witness killed and `--stopped`, the copy serves nothing |
| A win after another room's reveal was verified | The revealing room was deleted, and the whole opening was repeated on another node | Not verified |
| A read-only key could test a choice | While the ruling was withheld, a late answer raised the metric of late winners only if it was correct | The metrics are equal |
| `publish: "after_window"` got 201, and the player had the ruling after 253 ms of 5 s | A request during the upgrade | `upgrade_incomplete` |
| A backup with a read-only key failed after 67 s | Shows with 15 s windows, one every 4 s. Each attempt timed out, and took a newer checkpoint | It succeeds in 40 s. With 60 s windows, three shards take 180 s |
| The `backup` and `recover` commands of 0.4.0 fail against 0.5.0 | The changelog did not say so | It does |

Four lesser finds are [known issues](../../docs/known-issues.md). A room's `question_open` is false for a read-only key while its ruling
is withheld. That stays, because it does not depend on correctness.

## Attempts that broke nothing

| Promise | Attempt |
|---|---|
| Only hosts learn of a ruling before the window has passed | Pairs of games that differed only in the correct choice, with passes, buzzer mode, a close, a disqualification and reconnects. Frames, room and question routes, feeds and answer counters were compared |
| The next opening, a close and a deletion wait | 120 races against a void, a close or the last answer. Abandoned requests had no effect |
| No backup reveals a choice early | Page reads on every node were refused until 40.5 s of a 40 s window |
| An answer after a reveal is never a verified win | Late prompts, a new session, successors after a disqualification or an erasure, and retries. With 48 faults within 25 ms of an opening, 48 winners answered after a reveal, and none was verified |
| Every ruling is released, never early, and never changes | 25,008 rulings in 8 runs of 48 rooms, which include that one. Their 90 random faults were pauses, kills, planned stops, reboots, full restarts, empty and old disks, and rebuilds. Every frame, feed event and final read agreed, and the fastest correct player always won |
| A rolling upgrade from 0.4.0 loses nothing | Three of those runs, with crashes, backups and the host client of 0.4.0. Also a rollback of one node, and an upgrade with all nodes stopped and a question open |
| Backups of 0.4.0 restore | Those of 0.4.0, of a mixed cluster and of 0.5.0 gave equal responses. Newer cursors and the rooms of another restore got `not_in_backup` |
| Clients of 0.4.0 work | Its SDK, host client, `status`, `verify` and `load`, also with a withheld and a closed question |
| Two intact replicas serve, and an old disk never votes | 48 random restarts with one node down. Every planned stop served by itself unless an old copy had started since. All 17 old copies waited, and `confirm-disk` refused each. Also five replicas with a copy that the other two could have accepted |
| `recover` neither guesses nor rules twice | Lone survivors and majorities that lagged, had old or empty disks, held unpublished voids, crashed during the command, or were mid-upgrade. Also a second recovery from a copy, with earlier feed cursors. Every published ruling was equal or `data_may_be_lost` |

## Costs that remain by design

- With one node lost, one rebooted after a crash and one lagging, `recover` discarded 8 of 3,208 published rulings in one run.
  Both disks were current, so `confirm-disk` is the command for that case.
- A retry counts as a separate opening if no earlier room's shard replies within 200 ms. The manual states this limit. No run reached it, and none forced it.

## Not tried

Releases before 0.4.0, openings of over 1,000 rooms that a client splits, browsers, and five replicas under load.

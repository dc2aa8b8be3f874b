# Independent check of the quiz

A tester who wrote none of [grading and standings](../../docs/quiz.md), or of [reveals, messages and join codes](../../docs/audience.md),
checked them on clusters of three processes. It found no wrong winner, no wrong total and no leak. Four lesser faults became [known issues](../../docs/known-issues.md).

## The model

`tools/promise-check/quiz` was written from the manual, without reading the service's code. Each game's host makes one write at a time, so the
history determines the game's states. A read must equal a state that was current during it, and a frame one that had begun.

| Option | Why or why not |
|---|---|
| Add points and regrades to the existing workload | Its checks assume that a grade never changes, and have no shows. Each would need a second definition of the winner |
| A workload of its own, `--quiz` (chosen) | It reuses the cluster, faults, players and recorder. It costs one more CI task, of 110 to 116 s on a loaded machine (3 runs) |

The longest run had ten faults, among them the loss of all nodes, an empty disk and a stale majority. All of its 403 rulings, 2,764 outcomes,
5,462 pages of standings and 21,008 frames agreed with the model. The first run's only violations came from the checker, which read an unranked
answer's player ID from a reply that has none.

To see that the checks can fail, one recorded history of 148 rulings was checked against wrong models:

| The model | Failing checks |
|---|---|
| Keeps accents | Q2 to Q6 |
| Treats no number as nearest | Q2 to Q6 |
| Ignores `incorrect_players` | Q3 to Q6 |
| Uses the first regrade | Q3 to Q6 |
| Ignores voids | Q3 to Q6 |
| Counts withheld rulings | Q4 |
| Counts equal totals as higher | Q4, Q5 |
| Scores unranked answers | Q4, Q5 |

The unit tests mutate a history in eleven ways. They showed that Q3 accepted the former winner in a judgement's own reply, which it no longer does.

## Single trials

| Subject | Result |
|---|---|
| The 19,045 code points below U+30000 that the model folds, with Unicode 17 | The service differs for 274, in ranges added after Unicode 14 |
| 1,600 random numbers with mixed separators | The service also takes `,5`, which the manual now says |
| Nearest number, buzzer mode and host grading, with regrades, disqualifications and erasures, in a room and a show | Right winners and totals |
| Backup and restore of those games; then a release and a regrade | Equal standings on each node, and right ones afterward |
| A withheld ruling that is regraded or voided, seen by players, a spectator, a rejoining player and a read-only key | Nothing before the release |
| `survivors_of` after a regrade, a disqualification, a void and host grading | Right players |
| 32 look-alike or invalid names; races for a name, a device and the last seats; a ban, a lock and a replaced code | As documented |
| A key of another namespace, on standings, regrades, messages and join codes | 403 |
| 24 formula-like or number-like IDs in the CSV | Quoted, and prefixed where the first character or the form needs it. No spreadsheet opened the file |
| Invalid keys, points, cursors and messages | 400 or 413 that names the field |

## Not checked

- Rooms of over 1,000 players, whose standings follow the ruling on another path.
- Judgements of concurrent hosts, a rolling upgrade, and the continuous backup.
- The verification of a certificate from before a regrade.
- Reveals, messages, join codes and erasures under faults. The model does not cover them.

# Allowlists and the erasure of one player

## Problem

A knock-out could only exclude players, so somebody who skipped the first round could join and win the final. One player's
erasure request could be met only by [deleting the room](deletion.md).

## Allowlist

| An empty list means | Verdict |
|---|---|
| No list, as in every other field | Rejected: a round without a correct answer would open the final to everybody |
| An error | Rejected: one such room would fail a whole bulk opening |
| Nobody | Chosen. The schema is nullable, so that generated clients omit a list that was never set |

The hash that recognizes a retry is derived from the list and the hash of the remaining body. So a bulk opening hashes a shared
prompt once, and an opening by one route can be retried by the other.

## Erasure

A deleted room is hidden by a tombstone, and each replica erases it in its own time. That does not work for one player, whose
data shares values with others': the store digest would have to skip those values, and every read would have to filter by a
stored list of erased IDs. So the rewrite is logged. One record stores a cursor, and each further one visits up to 16 questions.
A new primary or a restored shard continues from the cursor within 10 s. The last step marks the room for the pass that already
compacts deleted rooms.

- **Successors.** A later disqualification computes the next winner's flag and `winner_verified` from evidence. Keeping the round
  trip would keep a measurement, and dropping it would make every erased successor doubtful. The erasure stores the two verdicts
  for the present margin instead. A margin only widens, so they can err only toward a review. For the same reason, a correct
  answer past a buzzer's cutoff keeps its ID while it can still win.
- **Bans and late winners** hold a payout for review, so removing them could release one. A ban loses only its reason, and a late
  winner only its ID.
- **Open questions.** Removing a player who has yet to answer could change the winner, so the request is refused until the ruling.
- **Unwritten results.** A primary stores results up to 2.5 s after the ruling, and snapshots copy them from memory. The erasure
  replaces that writer with one that has the changed entry, because finishing it at once takes time in proportion to the room.
- **Restored rooms** hold the body and judgements of the question that was open in the backup. No route serves them, but they
  are on disk, so the erasure visits them too.
- An erased result leaves a placeholder, because positions are ranks and cursors. The page index keeps its 14-bit fingerprint.

## Measurements

`bench/allowlists-and-erasure.mjs`, with three nodes and the client on three cores of a busy machine, and IDs of 36 bytes.
The range is that of three runs' medians; the last row has one run. The erasures were not yet [paced](#pacing).

| Call | Median (ms) | Maximum (ms) |
|---|---|---|
| Open 1 room: no list, or 10 players | 3 | 5 |
| Open 1 room: 10,000 players | 50 to 64 | 276 |
| Open 1,000 rooms: no list | 26 to 42 | 95 |
| Open 1,000 rooms: 20 players each | 118 to 134 | 348 |
| Open 1,000 rooms: 250 players each (10 MB in 10 requests) | 1,181 to 1,220 | 1,951 |
| Erase from 10 questions of 20 answers | 4 to 6 | 8 |
| Erase from 100 questions of 3,000 answers and 10,000 listed players | 527 to 607 | 1,061 |
| Erase from 1,000 questions of 20 answers | 140 | 174 |

The tasks of a shard's thread, on a primary with RocksDB and instant commits:

| Work | Median (ms) | Maximum (ms) |
|---|---|---|
| 1,000 openings without lists, in one step | 3 to 5 | 16 to 28 |
| The same in steps of 400 | 6 | 11 |
| 1,000 openings of 20 listed players | 2 | 6 |
| 50 openings of 10,000 listed players, two in a step | 2 to 3 | 13 |
| Erasure from 3,000 questions of 60 answers | 1 | 8 |
| Erasure from 16 questions of 250,000 answers | under 1 | 5 |
| Erasure from lists of 10,000, two in a step | 3 | 32 (99th percentile: 13) |
| The same, one in a step | 1.5 | 14 and 159 in two runs (99th percentile: 5) |

## Pacing

Bounding each step was not enough. The store's log showed 12 write stalls in the run with the 159 ms task, because lists were
rewritten faster than memtables were flushed. A shard now takes at most 64 steps a second, apart from each erasure's last.
Each column is one run of consecutive erasures, which share that budget.

| | Unpaced | Paced |
|---|---|---|
| One primary, lists of 10,000: write stalls | 12 | 1 |
| Its tasks: 99th percentile, maximum (ms) | 5, 159 | 2, 40 |
| Three nodes on one shared disk: write stalls | 1 | 3 |
| Erase from 100 questions with 10,000 listed players (ms) | 607 | 1,704 |
| Erase from 1,000 questions of 20 answers (ms) | 140 | 987 |

So pacing bounds the write rate, but the cluster showed no gain, and a slow flush can still stall a replica. In that last run,
the longest step of 400 openings took 17 ms.

# Merging a show's ranking

## The problem

One thread ranks a room, and needs 3 s for a million players. A show must give each of 2,500,000 players an exact rank within 1 s, with no thread
handling over 200,000 entries, while any primary may fail. [shows.md](shows.md) covers the replicated state. This entry covers the coordinator, the
merge and a huge game's partitions.

## The coordinator

| Option | Finding |
|---|---|
| The API node drives the steps | A host's retry would have to finish them, and a scheduled question has no request |
| The root logs each step | A commit for each, and state to erase, back up and migrate |
| **The root's primary derives a task from committed state, and starts again after any failure** | Chosen. Ranks are a function of the seals, so a repeated step changes nothing |

The messages are one kind of host request, so routing, retries and the simulation needed no new transport. Their unit is the shard, not the room: each
part merges its own rooms first, so 4,000 rooms on 16 shards are 16 seals. An opening or a delivery is retried for each part alone. A failure between
them repeats the merge.

I first gave each attempt an ID, so that a part would not mix the ranks of two. That was needless: only a recovery changes a seal, and the show then ranks nobody.

## The merge

A key is the reaction time and the first 8 bytes of the tie hash. With its correctness and its rank, an entry costs 12 bytes of messages.

1. Each part sends every 128th key. The root cuts these into ranges of about 32,768 entries.
2. A range's ranker reads one slice from each part. A slice states how many entries precede it, how many of those are correct, and the next correct time after it.
3. So the ranker computes final ranks, margins and buzzer mode's closing answer without any other range. It keeps no state, and any primary can replace it.

| Choice | Rejected, and why |
|---|---|
| A sample at a fixed interval | 64 quantiles for each part. With equal distributions they cluster, and a range can be off by a 64th of all entries |
| 64 bits of the hash | 36 bits, which fit one `long` with the time. Equal keys would then need a second exchange |
| The ranker finds the closing answer | Each part reports its first `answer_count` answers. That number has no limit, and the reports would be needed twice |
| One ranker for a show of rooms | Ranges. Only one ranker sees both answers of a player who is seated in two rooms; a pass by hash would add a round trip |

The rejected options were reasoned about, not built.

## A huge game

Partitions hold up to 10,000 expected players, equally many on each shard. A game of a few hundred uses one shard, because each further one is another
failure that delays it. All of a partition's tokens name its primary's node first, so its answers take no network hop.

Two costs grew with the number of shards. Both were found by reading the code, and neither gain is measured:

| Request | At first | Now |
|---|---|---|
| 1,000 tokens | A fenced write in each partition, for invitations that no route lists | One commit at the root |
| A page of 10,000 entries | The pacing of bulk reads charged the whole page to each part: 2.3 s on 115 shards | Each part is charged its share |

## Measured

### The benchmark

`bench/show-merge` runs 32 real primaries with their stores in one process, under a node's JVM options. It encodes every message, but has no network,
followers or fsync. All 256 partitions get their last answer at once. Three runs of four questions on an idle 32-core AMD EPYC VM, at f03c47b9:

| From the last answers to | A run's first question, ms | The other nine, ms |
|---|---|---|
| The last seal | 164 to 184 | 148 to 173 |
| The root's commit | 398 to 433 | 310 to 375 |
| The last ruling packet | 504 to 519 | 362 to 453 |

Every rank equaled that of a full sort. A shard's thread handles 78,125 entries, and a merge thread at most about 177,000, counting its own part's.

I expected the merge to dominate. It takes 30 to 39 ms once warm. A profile showed SHA-256, for which the quick compiler has no intrinsic: a seal decoded every
result again and hashed its player ID, which the room had just done for each tie. Now the key is hashed when the answer arrives, a seal shares the ranking's
arrays, and a digest is cloned in place of being looked up. These were measured together, with 4 shards of 78,125 players on a busy machine, in one run each:

| | Before | After |
|---|---|---|
| A shard thread's CPU time after the last answers, four questions, ms | 587, 545, 513, 523 | 301, 225, 234, 233 |

The profile attributes about four fifths of that to the seal, and the rest to the room's ties. The cost is one hash, about 1 µs, for each answer on every
replica. Most of what remains is the room's digest and the show's.

The node's warm-up also plays a show. Its gain is not measured. It has one shard, so it encodes no message of the merge.

### Real processes

100,000 players on 16 one-core nodes of the same VM, with the generator on the other cores. Three runs of two rounds each, at f03c47b9, in ms. No run broke a
promise. [performance.md](../../docs/performance.md) has the current figures.

| | `show_one_game` | `show_4000_rooms` |
|---|---|---|
| Last seal to each rank, p99; the target is 300 | 367, 319, 446: **missed** | 468, 595, 533: **missed** |
| Merge, each round | 17 to 136 | 34 to 98 |
| Store | 16 to 74 | 29 to 99 |
| Commit | 3 to 13 | 13 to 70 |
| Deliver, until the last part's reply | 24 to 40 | 131 to 239 |
| A round's first ruling frame to each player's, p99 | 143 to 280 | 186 to 361 |

The stages come from `fairbuzz_show_stage_seconds`. The largest part is the last: every player's frame is due at once, and one core writes 6,250 of them.
It is not reduced. Delivery to 4,000 rooms searched a list of unfinished results for each room, which is [now a map](shows.md).

### The slowest player sets the wait

In all three runs of `show_one_game`, the round with the join spike was ruled 10.7 s after its window, and the other 1.2 to 1.4 s after it. One of the six rounds of
`show_4000_rooms` took 10.4 s too. The time passed before the last seal.

The likely cause is a player who vanishes before their standby has joined, and is [awaited](waiting-policy.md) for about 11 s. In a run with 11,000 players, a question
took 13.5 s when two vanishing players had joined 0.4 and 0.9 s before it, and 5.6 s when the latest had joined 1.9 s before. I did not check which player the large runs awaited.

Among separate rooms such a player delays one room. In a show, one in a million delays everybody, so a join spike will miss the target of 5 s. The host can close the question.

## Not done

- The time to a ruling with a killed root or partition is not measured at this size. `HugeGameIT` and `workloads/show_faults.json` check the ranks.
- A show of rooms has one ranker, so beyond 200,000 answers it exceeds the limit for one thread.
- The merge has no memory budget of its own. Its arrays are small beside the 1 KiB that each seat is charged, but the one ranker of a show of rooms holds all entries.

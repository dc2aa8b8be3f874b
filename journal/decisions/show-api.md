# The public interface of shows

## The problem

A host needed one ranking across rooms, without a second token or connection for each player. Clients and feed consumers of release 0.4.0 are in use,
and must neither show nor pay a wrong winner when a show runs beside them.

## What a player receives

| Option | Finding |
|---|---|
| The room's `ruling` frame, and then a new frame for the show | A page of 0.4.0 tells 4,000 room winners "You won!". It also doubles the frames of the burst |
| Only a new frame | A page of 0.4.0 never gets a result |
| **One `ruling` frame whose existing fields describe the show** | Chosen. With the SDK and page texts of 0.4.0, the slower of two room winners read "Rank 2 of 2" |

The room's rank is an extra field. Its winner is not sent, because a disqualification would have needed a second outcome for each room.

The counts of choices hold text that players chose. A declared list of choices was rejected, because every host would have had to repeat its prompt.
The frame has the 8 most frequent, and `/play` shows only those that the prompt offers.

## What a feed consumer receives

A show's events have their own types, which a consumer of 0.4.0 ignores. They keep `room_id`, with the show's ID, because the OpenAPI file of
0.4.0 requires it and a generated client would fail on the whole page. For the same reason, `publish` is a field of the existing `Question` schema: a
derived schema would have changed the parameter type of a generated `openQuestion`.

## Releasing many ordinary rooms

A result for each room, as a bulk opening has, would release some rooms while another is still open, which is the leak that the option prevents.
`POST /v1/releases` therefore checks every room first, and takes 10,000 rooms, so that no client splits it.

## Time of each call

Three local nodes and the JavaScript client, on 20 cores that other work kept at a load average of about 45. One run of each size, with three calls
where a range is given. The huge game had 102 partitions.

| ms | 3 rooms, 30 players | 4,000 rooms, 8,000 players | Huge game, 8,000 players |
|---|---|---|---|
| Create | 17 to 45 | 68 to 88 | 42 to 103 |
| Read the show, with its player count | 7 to 14 | 39 to 54 | 19 to 44 |
| Open | 8 to 15 | 17 to 33 | 14 to 36 |
| Last answer to the host's ruling | 26 to 88 | 202 to 232 | 50 to 84 |
| Release, with the delivery to the players | 18 to 38 | 418 to 496 | 317 to 464 |
| 100 entries from the middle | 5 to 7 | 25 to 30 | 9 to 13 |
| The whole ranking | 5 | 72 to 79 | 61 to 123 |
| Outcome | 5 to 6 | 62 to 68 | 35 to 48 |
| Read the outcome, and disqualify its winner | 22 to 51 | 396 to 619 | 228 to 357 |
| Erase a player, at first | 20 to 31 | **4,960 to 6,168** | 23 to 219 |

The erasure wrote to every room, and a shard erases one room for each commit. It exceeded the clients' attempt timeout of 4 s after five questions.
Now each shard first names the rooms that have a record of the player. With 4,000 rooms, it took 78 to 83 ms, in a later run with the Java client, one question and a load average of 108.

An optional `room_id` was rejected, because the default would have stayed slow. The player list alone is not enough: a removal deletes
the entry, and so does the start of an unfinished erasure. The first version also searched every room for a player whom a question lists. A test showed that a room copies only its
seated players, so that search went.

`fairbuzz verify` took 18 s for a generated ranking of 2,500,000 entries and 303 MB, in one run at a load average of 105. It holds the whole ranking in memory.

## Found by using it

- A page that reloaded before the release said "Waiting for the next question". A presenter can wait for minutes, so the `recap` frame now comes at once.
- A room's own ruling of a show's question breaks ties by the show's hash, so `verify` would have refused it. That ruling now names the show.
- The gateway's fast path for ranked players omitted `room_rank`.
- With four choices and ten entries, the projector needed a second column to fit 720 pixels.

# Judgements and the events feed

## Problem

A trial backend could not void a question with a wrong key or disqualify a cheat. Rulings never change, and consumers of
release 0.1.0 pay the `winner` of every element of `rulings`.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where judgements appear | In `rulings`: old consumers pay twice. In a second array: the order is lost, or each ruling is sent twice | One sequence of positions with two views. The old route skips all but rulings |
| The ruling of a question voided while open | The answers so far: an old consumer would pay the player on the fastest link | An empty ranking |
| When an outcome is final | Never, or after a timeout in the backend: a later judgement takes back a payment | At the room's close, which is a feed event |
| The current winner | Recomputed on each read: a later release could change it | Stored with each judgement |
| A ban's close code | A new one: old clients reconnect for ever | 4001 with a close reason |
| An expired token | 4001, the first design: an old client stops although it has a new token | 4002 after the open question's ruling, then 4001 at a join with the old token |
| Idempotent creation | Hash the key to a shard: the result changes when the cluster grows | The first writable shard binds keys to room IDs, at the price of a second commit |

The old view first treated an empty page as a reason to go on polling, which would spin on a page of skipped judgements.
A page therefore says whether its cursor advanced.

## Cost

A round logs nothing more. An opening stores the question's body, and a new seat one roster entry. Lists read the store on
other threads. Medians of 31 reads in a room of 100,000 players, with RocksDB, on an overloaded 32-core VM:

| Read | Shard thread, ms | Read thread, ms |
|---|---|---|
| 1,000 players | 0.15 | 0.9 |
| 1,000 answers | 0.03 | 1.4 |

The slowest of those reads took 29 ms of the shard thread's time. Inviting 1,000 players takes 3.5 ms there. Disqualifying the
winner took 28, 1.5 and 1.1 ms in three runs of a new JVM. With no other correct answer it scans the ranking: 50 and 14 ms.

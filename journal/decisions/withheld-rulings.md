# Withholding the rulings of a bulk opening

## The problem

A model tester opened one question in two rooms of release 0.4.0. The small room was ruled after 1.2 s of a 10 s window. An eliminated
player passed `winner_entry.choice` to the other room, and won there, verified. Separately, the read-only key that Prometheus needs
could read an open question's `correct_choices`.

## Where to withhold

| Option | Finding |
|---|---|
| Keep the question open until the window ends | No new state, and no route to filter. But the host waits too, and a presenter who sees a result before releasing it needs the other design anyway |
| Filter the frames at the gateway | Every gateway would need the release time, and would hold the secret. Reads are not covered |
| **Commit the ruling, and log a separate release** | Chosen. Whether a ruling is withheld is replicated state, so it needs no clock on a follower and survives any restart |

`WithheldRulings` lists a question from its opening to its `ReleaseRuling`. `RulingReleaser` proposes that record one window after the
opening's commit, whether or not there is a ruling. So a ruling after the window takes the ordinary path, and an earlier one costs one commit at
the window's end, as a ruling at that moment would. Sending the frames before that commit would save it, but a read-only key could then
miss a ruling that a player has seen. A new primary uses its own latest bound on the opening. Without one, it waits a whole window.

Each room counts from its own opening. No room waits for another.

## What else reveals correctness

| Channel | Handling |
|---|---|
| `ruling`, `recap` and `outcome` frames, also after a reconnect | Sent at the release |
| A buzzer's `cutoff` frame, which follows only a correct answer | A withheld question keeps its whole window as the collection limit |
| The next prompt: `eligible` shows who answered a knock-out correctly | The opening waits for the release |
| A close or deletion, which would send the last ruling or drop it | They wait too |
| An answer's flag, which depends on the next correct answer | Cleared for a read-only key |
| The choices of other players in an open question | Null for a read-only key |
| A backup: an open question's body, and its hash, against which four choices can be tested | Omitted from every backup |
| The feed position of a `late_winner` event, which only a correct answer causes | Appended at the release |
| A backup: withheld rulings | A read-only key gets 503 for a page with such data, and `backup` repeats the read |

Releasing at the next opening or at the close was rejected. A backend that closes each room when its ruling arrives would leak the final
question, which has the prize. Refusing those writes with 409 would break every program that opens a question after the last one's ruling.
Requiring a full key for backups would break a documented use.

A read-only request reads first, and then asks whether the ruling is withheld. That costs it a second read, and leaves the host's reads unchanged.

## Which wins are verified

A late prompt, a retry or a slow batch gives a player time after another room's reveal. An answer is safe if it reached its gateway before the
earliest release of any room. That needs a common time without synchronized clocks:

1. The API node *surveys* the shards: each states how soon its rooms can reveal. That is in one window, or sooner if another request has opened one.
   A primary replies only after a commit, because its successor may have opened a room. The node counts each reply from the sending of its request, and takes the minimum.
2. Each reply has a reading of the primary's clock. The node converts the minimum into a lower bound on that clock.
3. The primary logs the time that remains at the proposal. A later primary adds it to the clock readings that precede every opening.

Every delay makes the bound earlier. An unknown bound verifies nobody. A survey costs one commit in each shard. It is not part of any wait for a
ruling. From protocol version 6, an opening that withholds nothing has one too, for its head start.

The bound is one window after the first prompt in any room, so the logged time also says how late this room opened. The primary adds that *head start*
to each answer's prompt delay, as in a show. It is logged with the answer, so earlier records keep their effect.

| Situation | Options | Chosen |
|---|---|---|
| A shard is silent | Open the others after 200 ms and assume a first attempt, which verified a leaked answer in a retry, and gave a head start at every failover. Or wait | Wait up to 2.5 s, which covers a failover, and repeat a slow survey so that its duration is no head start. After that, assume a reveal |
| Some rooms await a release | Let their shard wait, which delayed a third of a show for one room. Or open the others | Each room waits alone. The node splits the request, so an earlier release's primary needs no new reply |
| All rooms await a release | Predict the release in the survey, which counts its drift margin as a head start. Or survey again | Survey again after each wait, until one room has opened |
| In a split opening, one room is free and all linked rooms wait | Open it, which the other requests would not see. Name every room in every request, which is quadratic. Or wait | Wait until one linked room can open. A first version took a closed room for free, which a model tester showed |
| All linked rooms of one request refuse | Open its other rooms, unseen by the other requests. Log a mark in a refusing room, which a deleted room cannot hold, and which an attempt that opened nothing would leave behind. Or wait | The clients link rooms of every request. A request whose own links refuse opens after a linked room of another, and gets 503 after 2.5 s |
| No linked room can open | Refuse all rooms, for as long as the host names closed ones. Or open them | Open them without verified wins |
| The primary changes after the survey | Assume a reveal, which was false. Or convert the bound again | The new primary refuses the opening with a reading of its clock |
| The host releases one room early | Ask all shards for open rooms, which races with an opening in transit. Log the set of rooms, which a split opening does not know. Or wait | The release waits for the window, so the same bound holds. A show can release sooner |
| An unknown head start, and nothing is withheld | An unknown round trip, as in a show: the simulation found honest answers flagged without a fault. Or a long prompt delay | The prompt delay exceeds the window |
| A small head start | Ignore up to 200 ms, as for a stalled prompt. Or count all of it | Count all. A verified win promises 50 ms, and ignoring 200 ms would make that 250 ms |

| To link batches and retries | Finding |
|---|---|
| The client sends the time since its first attempt | Misses the request's own transit, and unverifies everybody after a first attempt that opened nothing |
| A registry in one shard, by the body's hash | Needs no client change. But it adds a shard that every opening depends on, and a repeated prompt looks like a retry |
| **The request names rooms that other requests open** (`other_rooms`) | Chosen. The rooms' own state is the registry. A retry of the whole request needs no field |

Each node also remembers the rooms that it failed to open, which covers the retries of a 0.4.0 client. A request that names a later question
of a room that did open is no retry.

## Missed at first

A model tester who had not written the code found four gaps on real processes:

- A retry named a room that had revealed and was then deleted, and so learned nothing from it. The tombstone now keeps the number of the last question that was withheld.
  A first fix looked only at the final question, and missed a room that had played on. The header now carries that number, so a deletion reads no body.
- The metric of late winners rose only for a correct answer, and a read-only key can scrape it. It now counts at the release.
- A read-only backup waited while it created its checkpoint. Each retry took a newer one, so it never ended beside overlapping shows. Now the pages of one checkpoint wait.
- An explicit `after_window` was ignored during an upgrade. It is now refused.

## Measured

One run on three local nodes: 4,000 players in 400 rooms, 5 bulk openings with a 600 ms window. Other work overloaded the machine, so the generator
declared its latencies invalid. It found no broken promise. No run without withholding was made, so the cost of the extra round is not measured.

| | |
|---|---|
| Earliest ruling frame after the bulk request was sent | 630 ms |
| First ruling frame after the room's first prompt plus the window, in the 1,338 questions that were ruled early | p50 8 ms, p99 51 ms |
| Winners whose answer may follow a reveal | 26 of 1,974 |
| Those who would otherwise have been verified | 1 |

The head start was measured once for each version on a loaded machine, with 1,200 fiber players in 200 rooms and 8 bulk openings. The verified honest
wins fell from 1,579 to 1,575 of 1,579, and the median lag of a prompt rose from 23 to 30 ms.

`tools/promise-check/bulk/main.js` played 4,000 rooms on six nodes, with a 15 s window every 20 s, departures, and a node killed 20 ms after the call.
Each client had 16 cores of a quiet machine for its nodes and players. Links had no added delay, and reactions were uniform from 1 to 4 s. The ranges are over three runs.

| Rooms of 3 players, 4 questions | JavaScript, 0.5.0 | JavaScript, now | Java, 0.5.0 | Java, now |
|---|---|---|---|---|
| Verified wins | 93.6 to 94.5% | 88.2 to 89.5% | 93.4 to 94.0% | 88.8 to 88.9% |
| Latest prompt of a punctual room | 702 ms | 683 ms | 1,421 ms | 1,258 ms |
| False `may_follow_reveal` | 0 | 0 | 0 | 0 |

| Rooms of 8 players, 10 questions, now | JavaScript | Java |
|---|---|---|
| Verified wins | 50.7 to 55.0% | 50.4 to 53.1% |
| Latest prompt of a punctual room, in each run | 1,702, 1,459 and 1,654 ms | **2,323**, 1,954 and 1,933 ms |
| False `may_follow_reveal` | 0 | 0 |

One Java run missed the limit of 2 s, in 734 rooms of its first question. That was the first call of a new JVM, and it took 700 to 950 ms longer than the next ones in the median.
From the second question on, the latest prompt in any Java run took 1,836 ms, in the kill's round. Eight Node.js processes run the players, so they read prompts late, and that counts as round trip:
the shares say little about real phones. The larger runs of 0.5.0 failed for a bug of the tool, and were not repeated. Its smaller runs never had a late room, which is the case that it handles badly.

## Limits

- Requests that share no room and name none in `other_rooms` are separate openings, unless one retries failed rooms on the same node.
  They equal two uses of one question, whose secrecy is the host's.
- So is a retry whose earlier rooms were all lost in a recovery.
- If a shard with a named room does not reply within 2.5 s, the other rooms open then, and their wins are not verified.
- The host clients link at least 64 rooms. If none can open at first, and one can when a delayed request arrives, that request does not see the earlier ones.
- With `publish: "immediately"`, a win can follow another room's ruling. Only a query to every shard before each ruling could tell.
- A linked room that another bulk opening has given the same question number counts as a part of this one, so no win is verified.
- A deleted room reports a question only if its ruling was withheld.
- In one request, a room that is free opens at once. If all others still await a release, they open late, and their wins are not verified.

## Tests

`WithheldRulingTest` covers the primary in virtual time. `WithheldRulingIT` covers the routes, a killed primary and three kinds of retry on real processes.
The [seeded simulation](checking-shows.md) plays bulk openings and releases under faults. It checks that a verified win survives every room's first prompt,
and that no answer has a reveal or a delay without cause. `RevealBoundTest` and `BulkOpeningRoutesTest` cover the API node, which the simulation only imitates.

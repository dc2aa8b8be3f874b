# Five faults where a show's rooms or shards disagreed

**Found by** a model tester of the core, on real processes and without any fault. Its five scripts pass with the fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With `survivors_of`, an eliminated player won | A busy room opened late, and read a regrade that the punctual rooms had not had | The root opens only while every room has every verdict, and delivers later judgements of the qualifying questions after the ruling. A new root reads the judgements as of the opening | `ShowAcrossRoomsTest` |
| A show had no winner after 60 s | A busy room was polled every 20 ms, and its host opened the next own question within that time | A room that a show awaits refuses own openings | The same |
| With `nearest`, an honest winner was flagged, and a hidden delay was not | The margins came from each room's own nearest answer | After the show's nearest choice is known, the parts regrade and merge again. That run has its own ranks, so a delayed message of the first merge cannot overwrite them | The same |
| `choice_counts` omitted the most frequent choice | A choice was dropped unless every truncated report listed it | If a report is truncated, all parts count the 256 leading choices again | `ShowCoordinatorTest` |
| A reconnecting player kept stale show standings | A welcome was followed only by the standings of the last scored question | It is followed by the room's and by its last show's | `ShowAcrossRoomsTest` |

`ShowCoordinatorTest` replaces `ShowRulingsTest`, whose only case asserted the omission.

**A regression.** A model tester restored a backup that was taken while a judgement was deferred, and the rooms never got it: no backup holds the pending questions.
The last page of an import now marks every judged question of an open show as pending. `ShowAcrossRoomsTest` has the case.

**Costs.** Players learn of a judgement of a qualifying question only after the open question's ruling, and that judgement's reply takes 1 s.
A `nearest` question has two merges, and a show with over 256 distinct choices on one shard has one more round trip. Neither was timed.

**Limit.** A choice that is outside the first 256 of every shard is still left out.

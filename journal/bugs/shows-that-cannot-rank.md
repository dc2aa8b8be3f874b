# Questions of a show that cannot have a winner

**After `recover`.** A read-only room is skipped with the reason `time_limit`, so each later question of its show was accepted, prompted the other rooms, and ranked nobody.
Only the room's shard knows of its recovery.

| Option | Verdict |
|---|---|
| Leave the room out | A faster player could lose |
| Let the root remember a skipped room | The first question still fails, and the root must learn that the room was closed |
| Ask each part before the opening | Chosen. One read for each part, in parallel, before any prompt |

A part that does not reply within 1 s counts as playable, because a shard without a majority must delay only the ruling. `ShowRoutesTest` and `ShowTest` cover it.

**Two shows in shared rooms: not fixed.** Each can hold a room that the other awaits, for 60 s. Both then end with `time_limit`, so no ruling is wrong.

| Option | Verdict |
|---|---|
| Refuse the opening if a room has another show's question | Misses simultaneous and scheduled openings, which are the ones that block each other |
| The show with the higher ID gives up at once | Also ends the overlaps that resolve themselves today |
| Reserve the rooms in the order of their shards | Correct, but adds a logged round for each shard to every opening |

**A second ruling after `recover`.** If a recovery loses a show's ruling, the rooms void their seals. Players of a recovered room then got that void as a `ruling` frame, although they had seen the lost one.
Such a room now ends their connections with `unknown_room` alone. A room on another shard still sends the void if it never had the verdict, because its players have seen none.

# A late room verified a player who had read the prompt elsewhere

- **Found by** a model tester and a model reviewer.
- **Symptom.** One shard failed over during a bulk opening. A player who took 1.5 s from the prompt in an earlier room beat an honest 600 ms, verified.
- **Cause.** The prompt delay counted from the room's own first prompt. Shows already counted from the first prompt of any room.
- **Fix.** `HeadStart` derives the room's lateness from the logged secret time, and the primary adds it to the prompt delay. Bulk openings with `on_release` now have that time too.
- **Tests.** `WithheldRulingTest.winIsVerifiedOnlyIfItsMarginCoversTheHeadStartOfOtherRooms`, and the simulation with the mutation `IGNORE_THE_PROMPT_OF_ANOTHER_ROOM`.
- **Cost.** The survey and the commit of the opening count as prompt delay in every room, so fewer close wins are verified. A bulk opening that withholds nothing stays unprotected.

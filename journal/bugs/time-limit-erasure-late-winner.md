# An erasure after a time limit reported a slower late winner

- **Found by:** a model tester of [the rules after a time limit](time-limit-successor-rules.md)
- **Symptom:** After the erasure of the fastest accepted player, a slower late answer appears in `late_winners`. `winner` stays null.
- **Cause:** The erasure deletes the reaction time with which a late answer is compared.
- **Fix:** The erased result keeps that time without ID, choice or measurements, as an erased late winner does. No route returns it. A new record of protocol version 4 does this, so earlier logs replay unchanged.
- **Cost:** One anonymous number remains, unless the room was closed, the question void or the player disqualified. A late answer with exactly that time is reported, because the tie hash needs the ID. The erased player [cannot be disqualified](erased-late-winner.md) afterward.
- **Test:** The erasure tests of `IncompleteRulingTest`.

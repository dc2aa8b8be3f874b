# An erasure after a time limit can report a slower late winner

- **Found by:** a model tester of [the rules after a time limit](time-limit-successor-rules.md)
- **Symptom:** After the erasure of the fastest accepted player, a slower late answer appears in `late_winners`. `winner` stays null.
- **Cause:** The erasure deletes the reaction time with which a late answer is compared.
- **Open:** Keeping that time would break the promise to erase an answer that cannot win. No other fix was tried.
- **Test:** `IncompleteRulingTest.erasureMakesNoSlowerAnswerALateWinner`, which is expected to fail.

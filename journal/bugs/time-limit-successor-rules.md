# A ruling at the time limit reported slow late answers, and kept erased ones

- **Found by** a model tester of [the ruling without a winner](time-limit-without-winner.md).
- **Symptom.** With accepted answers of 300 and 600 ms, a late one of 1,800 ms was a `late_winner`. An erasure kept a buzzer answer that could never win.
- **Cause.** Both rules took the ruling for an ordinary one: no winner meant no correct answer, and an unranked answer was a possible successor.
- **Fix.** The stored header marks the ruling as incomplete. Only the record of protocol version 4 sets the mark, so earlier rulings keep their bytes and rules. A late answer must then beat the fastest accepted correct answer that is neither disqualified nor erased, and an erasure removes the whole answer. Both checkers had the same mistake about late winners.
- **Cost.** A late answer, a judgement or an outcome read of such a question can scan its results up to that fastest answer. Erasing that answer caused [another bug](time-limit-erasure-late-winner.md).
- **Test.** `IncompleteRulingTest`, `HistoryCheckerTest.lateWinnerAtTheWallTimeLimitBeatsEveryAcceptedAnswer`.

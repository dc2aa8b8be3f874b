# An erased late winner cannot be disqualified (open)

- **Symptom.** The disqualification gets 404, and the anonymous entry keeps the winner doubtful. No winner changes.
- **Cause.** The erasure removes the only link between the player ID and the late answer.
- **No fix keeps the erasure.** Take two erased players, of whom one answered late. The stored room is the same, byte for byte, whichever
  it was. A disqualification would have to resolve the entry in one history and keep it in the other, from equal input. Anything stored
  to tell them apart, such as a hash of the ID, would let the outcome reveal whose answer was erased.
- **Not built.** Accepting any ID would let a typo release a winner from review. Dismissing an entry by its index would be a new route.
- **Test.** In `KnownModerationIssuesTest`, `storeDoesNotShowWhichErasedPlayerWasLate` compares the two histories, and
  `disqualificationResolvesAnErasedLateWinner` is expected to fail.

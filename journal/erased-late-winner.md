# An erased late winner cannot be disqualified (open)

- **Symptom.** The disqualification gets 404, and the anonymous entry keeps the winner doubtful. No winner changes.
- **Cause.** The erasure removes the only link between the player ID and the late answer.
- **Test.** `KnownModerationIssuesTest.disqualificationResolvesAnErasedLateWinner`, which is expected to fail.

None of these options was built:

| Option | Why not |
|---|---|
| Keep a hash of the ID in the entry | The host knows the IDs, so a disqualification would identify the erased answer |
| Accept any ID while an anonymous entry exists | A mistyped ID would succeed, and could release a winner from review |
| Disqualify by the entry's index | Needs a new route and log record |

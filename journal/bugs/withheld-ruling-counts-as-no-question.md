# A withheld ruling counted as no question

- **Found by** several model testers.
- **Symptom.** A player whose token expired could not reconnect for the ruling. Retention closed and deleted the room before the release. A write took effect although its key was revoked while it waited. A read-only key could tell from the feed's length whether a late answer was correct.
- **Cause.** Each check asked whether a question was open, or ran only before the wait. The hidden `late_winner` event took a feed position.
- **Fix.** A participant may join with an expired token until the release. The primary logs no expiry meanwhile. The key is checked again after a wait. For a ruling of protocol version 6, `late_winner` events are appended at the release.
- **Tests.** `WithheldRulingTest` and `KeyRevocationTest`.
- **Cost.** A full key also gets those events at the release. The outcome lists `late_winners` at once.

# Verdicts on known bugs: one question in many rooms

A model developer ran each named test.

| Bug | Verdict | Evidence or argument |
|---|---|---|
| A retried bulk opening verifies a win after the reveal of a room that was deleted, or whose shard is silent | Fixed | The tombstone keeps the last withheld question, and a silent shard counts as revealed. `WithheldRulingTest.preparationReportsAnEarlierQuestionOfADeletedRoom`, `RevealBoundTest.silentShardMayHaveRevealed` |
| A bot's win is verified in its room, and beats other rooms' winners in a ranking that the backend merges | Fixed by shows; impossible for a merge outside the service | A show judges the winner by the margin to all rooms: `ShowTest.hiddenDelayIsJudgedByTheShowsMargin`. A room's verdict cannot cover a comparison that the service is not told of |
| An answer that is forged after the ruling is a late winner | Impossible | The server receives the same bytes at the same time as from an honest player behind a stall, so any rule that drops one drops both. It changes no winner. In a bulk opening it now has `may_follow_reveal`. Expected failure: `KnownLimitsTest.answerThatIsForgedAfterTheRulingIsNoLateWinner` |
| A superseded certificate of an open room verifies | Impossible offline | It was true when it was signed, and its bytes cannot depend on a later judgement. `verify` reports it as superseded beside a newer one. Expected failure: `VerifyCommandTest.namesNoWinnerOfASupersededCertificateAlone` |
| Disqualifying an erased late winner gets 404 | Impossible while an erasure is complete | `KnownModerationIssuesTest.storeDoesNotShowWhichErasedPlayerWasLate` shows equal stores for two different late winners. Expected failure: `disqualificationResolvesAnErasedLateWinner` |
| Players never get a ruling that was withheld when `recover` ended their game | Fixed | `InterruptedRooms` sends it at its release. `WithheldRulingTest.rulingThatWasWithheldAtARecoveryPrecedesTheEndOfEachConnection` |
| A ruling leaks the answer to separately opened rooms | Impossible without a link | The same two requests are sent by a host who reuses a generic prompt for unrelated questions, and a translation shares no byte with its original. A bulk opening, `other_rooms` or a show states the link |
| An erased spectator keeps a connection through a failover | Open | A snapshot holds no trace of the ID, so a primary that starts from one cannot recognize the replayed connection. Ending every spectator's replayed connection would not help, since the token can join again. Expected failure: `KnownModerationIssuesTest.snapshotShowsTheErasureOfASpectator` |

# A prompted player could not reconnect with a token that had just expired

**Found by** a model tester of the player clients. One reset then lost the fastest answer in 8 of 8 rooms.

**Cause.** A gateway reports an expiry only at its next check, so the connection got the prompt. But a rejoin needed a token that
was valid at the opening.

**Fix.** The session that was seated and prompted at the opening may rejoin until the ruling, if its token expired at most 30 s
before the opening. Other sessions are refused as before.

**Test.** `RejoinTest.promptedSessionReconnectsWithATokenThatExpiredBeforeTheOpening`.

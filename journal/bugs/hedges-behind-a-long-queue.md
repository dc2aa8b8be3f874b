# A network queue of over 1 s hedged most players

- **Found by** a model's review. Shown in virtual time only: a queue of 2 s hedged 1,056 of 1,500 players, and each hedge triples a player's packets.
- **Cause.** A large gateway added the queue's delay to the hedge delay only up to 0.7 s.
- **Fix.** It adds up to 2.2 s, so the hedge still precedes the close of a silent connection. 127 players are then hedged. A longer queue still hedges everybody.
- **Test.** `QueueDelayTest.queueOfTwoSecondsHedgesFewPlayers`.
- **Cost.** Behind such a queue, a silent player is awaited up to 1.5 s longer than before.

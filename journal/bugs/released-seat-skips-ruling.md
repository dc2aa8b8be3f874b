# A player whose seat was released missed a ruling

- **Found by** a model tester who followed up earlier leads.
- **Symptom.** A winner was offline until her seat was released. She then got only the latest ruling, and never that of her win.
- **Cause.** A join without a seat counted as a new session, which gets one ruling.
- **Fix.** Such a join gets the rulings since the player's last response, like a reconnect.
- **Test.** `RejoinTest.reconnectGetsEveryRulingSinceTheLastResponse`.
- **Cost.** A new session without a seat also gets those rulings, at most 9. Telling the two apart would need the session in the stored departure.

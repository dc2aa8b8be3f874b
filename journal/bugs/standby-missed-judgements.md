# A standby delivered no judgement until the next ruling

- **Found by** a model tester of the clients: a disqualified player kept "You won" on a promoted standby.
- **Cause.** The primary skipped the ruling that the main connection had confirmed. The standby's gateway therefore knew of no ruling, and it forwards an outcome only after its ruling.
- **Fix.** The confirmed ruling still bounds the replay, but is itself sent again. Clients ignore the repeat.
- **Test.** `StandbyJudgementTest` judges in each phase of a standby, from idle to after a failover.
- **Cost.** One more `ruling` frame for each hedge or promotion.

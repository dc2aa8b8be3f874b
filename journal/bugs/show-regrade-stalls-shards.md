# One regrade of a show stopped every shard

- **Found by** a model tester, with 4,000 rooms and a key of 2,000 players and 200 choices.
- **Symptom.** Questions of rooms outside the show took 7 to 9 s, and 25 s with 10,000 rooms.
- **Cause.** One record applied the verdict to all rooms of a shard, and each room stored the whole key twice.
- **Fix.** A room keeps only its own players and those in its frames. A regraded verdict is committed in batches, whose size falls with that of the choices.
  One copy for each shard would save more, but would have to outlive the deletion of any room.
- **Test.** `ShowRegradeTest`.
- **Cost.** Each batch logs the key again, and each room still stores the choices twice.

# A flagged runner-up qualified without a review

- **Found by** a model reviewer of the example, by reading, and then reproduced against a fake node.
- **Symptom.** A player who understated their time just enough for second place eliminated an honest one, and could be paid for the final.
- **Cause.** The example reviewed only a qualifier's winner.
- **Fix.** The final also waits for a decision on each other finalist who is flagged or past the cutoff. A rejection disqualifies them, and the next player is checked in turn.
- **Cost.** More reviews. An outcome has `winner_verified` only for the winner, so an unflagged runner-up is not reviewed.
- **Test.** "a final awaits the decision to ..." in `web/test/example/restarts.test.js`.

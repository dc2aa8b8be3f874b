# The final page listed a revoked win

- **Found by** a model tester of the clients.
- **Symptom.** A player who was offline during a judgement and the close saw "Quiz over" with "Question 1: You won!".
- **Cause.** The page took its results as final at `room_closed`, but a join of a closed room gets no outcomes.
- **Fix.** The page keeps its list only if it was connected at the close. A connection that a gateway replays gets the outcomes of the last 9 questions first.
- **Cost.** A player who reconnects to a closed room sees no result.
- **Limits.** A replay after the room's deletion gets no outcomes. A refused standby attempt can overtake a stalled connection's outcome. Neither was reproduced.
- **Tests.** `RoomCloseRaceTest`, and "a page that reconnects to a closed room lists no win" in `player-results.spec.js`.

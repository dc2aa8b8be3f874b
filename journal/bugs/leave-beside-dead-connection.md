# A player who left beside a dead connection kept their seat

- **Found by** a review of the leave; it had an expected-failure test.
- **Cause.** A leave counted only on the last connection, and the dead one later ended as a loss.
- **Fix.** The primary remembers a stated leave, and releases the seat one reconnect allowance after the other connections have ended. A bare close code 1000 does not count, because a client may use it for a surplus connection.
- **Rejected.** Releasing the seat at once would drop an answer that is still in flight on the other connection.
- **Test.** `RemovalReplayTest.leaveBesideADeadConnectionGivesUpTheSeat` and `answerCountsAlthoughALeaveOnAnotherConnectionOvertakesIt`.
- **Cost.** One more message between nodes for each leave.
- **Still open.** A leave without any connection, or just before a failover. A join that only delivers a leave could take the seat from the player's next session.

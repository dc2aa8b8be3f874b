# Screens named a disqualified player as the quiz's winner

- **Found by** a model tester, who paused the primary for 2 s while the host disqualified the leader and closed the room.
- **Cause.** A connection that was replayed into the closed room got the rulings and judgements, but no standings. A page takes its last standings as final when the close ends a welcomed connection.
- **Fix.** Such a connection gets the standings first, and so does one whose welcome was still queued at the close. If they are not available within 2 s, the connection ends with `stale_join`, so that the page names nobody.
- **Test.** `StandingsTest.replayedConnectionGetsTheLastStandingsBeforeTheClose`.
- **Cost.** A close waits for the commit of the joins that preceded it.

**A second way.** Another model tester silenced both connections of a page. The promotion of the dead standby kept the state `connected` until a new attempt was refused with `room_closed`.
The SDK now reports `reconnecting` before such a close. Tests: `player-results.spec.js` ("silent at the close") and `standby-phases.test.js`.

**A third way.** The same tester also deleted the room during the pause. A connection that is replayed into a deleted room now ends with `stale_join`. Test: `StandingsTest.replayedConnectionOfADeletedRoomDoesNotTakeItsStandingsAsFinal`.

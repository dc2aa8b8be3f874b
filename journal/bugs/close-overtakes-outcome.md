# A room's close overtook its last outcome

- **Found by** a model tester of the host API, without any fault.
- **Symptom.** A disqualification and the close were sent together, and both succeeded. In 21 of 33 rooms, the players got `room_closed` and no `outcome`.
- **Cause.** The outcome waited for the room's next step, and the close removed the connections first. The same held for the rest of a ruling's
  fan-out, and for what a replayed connection had missed.
- **Fix.** The close sends all three before it removes anybody.
- **After the close**, the same tester found, a node that returned from an outage of 0.9 s got only outcomes, and dropped those whose ruling it lacked.
  A replay to a closed room now gets the missed rulings too, except for a removed spectator.
- **Cost.** Such a close finishes the fan-out in one step, as a void does.
- **Test.** `RoomCloseRaceTest`.

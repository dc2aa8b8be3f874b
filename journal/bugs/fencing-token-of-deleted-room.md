# A deleted room had a fencing token

- **Found by** a history checker.
- **Symptom.** `GET .../fencing-token` gave 200, although every route of a deleted room must give 410.
- **Cause.** The token belongs to the shard, and the route never read the room.
- **Fix.** It reads the room first. After 410 both clients send the write without a token, so a repeated deletion succeeds.
- **Test.** `FencedWritesTest.aDeletedRoomHasNoToken`.
- **Cost.** One read for each token.

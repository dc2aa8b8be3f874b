# A reload took longer than its wait

- **Found by** a model tester of real browsers behind nginx. Each case named a slower, verified winner.

| Event | Cause | Fix |
|---|---|---|
| Firefox reloads on an 800 ms link | It closes its connection before it requests the page, so the reload takes 7 round trips, and the wait covered 4 | The wait is 7.3 s instead of 4.6 |
| The proxy passes the handshake to a cut-off node | Only players who were lost with that node got more time | While a node is unresponsive, the wait also covers one hung attempt |
| The proxy restarts | The page had no connection, so it was no member of the mass disconnect, and resets did not stop its clock | It becomes a member. The clock also stops after a reset of the last connection |

- **Tests.** `CloseCauseTest` for the first two, and `ReloadTest.reloadIsAwaitedDuringTheRestartOfAProxy`. The bounds of the tests of the old wait moved by 2.7 s.
- **Cost.** A page that closes for good holds one question for 7.3 s, or for 15.5 s for as long as any node is frozen or cut off. If the shard's last
  connections break meanwhile, or close together with 1001, the question has no winner.
  A model tester of the fix showed that one reset in another room suffices. The fix stays, because a wrong winner is worse than none;
  `ReloadTest.resetOfTheLastConnectionAfterAnUnloadLeavesAWinner` is expected to fail.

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

## One reset took the winner

A model tester of the fix showed that one reset in another room suffices. The nodes read the same as when a proxy crashes during a reload.

| Rule | The page has gone | It reloads into an outage |
|---|---|---|
| Stop the wait | No winner | It can answer for 63 s; then no winner |
| Presume an outage for 40 s (not built) | A winner after 44 s | It loses in the outage of 50 s that the test above has |
| Presume one until the wall-time limit (chosen) | A winner after 64 s | It can answer for 63 s; then the others are ranked |

- **Fix.** At the limit, the wait for a session that has certainly ended is measured on a clock that ignores the reset. Nothing changes before the limit.
  An ended session sends no further answer, so the ruling omits none that could still arrive. That does not hold after a bare 1001, which may be a proxy's, or for a
  player who was lost before the close. Those questions still have no winner.
- **Tests.** `ReloadTest.resetOfTheLastConnection*`.
- **Cost.** A page that reloads into an outage of over a minute loses its chance to answer, where the host would have asked again. One reset still
  delays another room's ruling by a minute, but only while no client of the shard is heard.

# PlayerClient.close never returned in a listener

**Found by** a model tester of the player clients. `close()` in `onSessionEnd` hung.

**Cause.** It awaited the end of its own event loop.

**Fix.** It waits only on other threads.

**Test.** `PlayerClientTest.closeReturnsOnTheThreadOfTheListeners`.

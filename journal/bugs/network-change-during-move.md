# A network change during a move got a closed page's wait

**Found by** a model tester of leads: the faster player on a 900 ms link lost 9 of 9 questions during a drain.

**Cause.** Any close with 4000 after a `move` counted as planned, although the client had no newer connection yet.

**Fix.** Such a close starts no wait if a newer connection exists, and otherwise the whole reconnect allowance.

**Test.** `CloseCauseTest.closeAfterAMoveWithoutANewerConnectionGetsTheReconnectAllowance`.

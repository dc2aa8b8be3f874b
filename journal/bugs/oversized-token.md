# A link with an oversized token stayed at Connecting

**Found by** a model tester of the pages, with 5,000 extra characters.

**Cause.** The node closes such a join with 1009, and the clients dialed again.

**Fix.** Both treat 1009 before the welcome as an invalid token.

**Test.** `PlayerSessionTest.stopsIfTheJoinExceedsTheFrameLimit`, and its twin in `sessions.test.js`.

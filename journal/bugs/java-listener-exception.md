# A listener's exception broke a Java session

**Found by** a model tester of the player clients. A throwing `onPrompt` prevented the pass, and with Netty any exception closed
the connection.

**Cause.** The exception unwound the session's own code and the transport's.

**Fix.** Each call catches and logs it.

**Test.** `PlayerSessionTest.listenerExceptionDoesNotAffectTheSession`.

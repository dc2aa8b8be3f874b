# A proxy's close with 1000 released every seat

**Found by** a model tester of leads, with a mock proxy: the faster player on a 900 ms link was ineligible in 8 of 8 next questions.

**Cause.** Any close with 1000 was a leave.

**Fix.** The clients send the reason `leave`, which is trusted at once. A gateway holds any other 1000 for 200 ms. If several players
of its node close in that time, they are awaited as after a reset, and lose their seats only if they do not return. The Java client
ends a session with 4005, like the SDK, because 1001 may be a proxy's too.

**Test.** `CloseCauseTest.normalClose*`.

**Cost.** An older client's leave takes 200 ms longer, or up to 16.4 s together with others. A proxy that closes one connection alone with 1000 still
releases that seat until the client has joined again.

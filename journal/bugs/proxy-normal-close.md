# A proxy's close with 1000 released every seat

**Found by** a model tester of leads, with a mock proxy: the faster player on a 900 ms link was ineligible in 8 of 8 next questions.

**Cause.** Any close with 1000 was a leave.

**Fix.** The clients send the reason `leave`, which is trusted at once. A gateway holds any other 1000 for 200 ms. If a quarter of
its node's connections close in that time, their players keep their seats and are awaited for one reconnect allowance. A first
threshold of 2% took the unrelated leaves of concurrent tests for a proxy. The Java client
ends a session with 4005, like the SDK, because 1001 may be a proxy's too.

**Test.** `CloseCauseTest.normalClose*`.

**Cost.** An older client's leave takes 200 ms longer, or 8.4 s together with many others. A proxy that closes fewer connections with 1000 still
releases their seats until the client has joined again.

## One connection

That cost was a wrong winner: with one connection closed 500 ms before the opening, the faster player got `no_answer`.

The SDK and the Java clients now join with `explicit_leave`, which earlier nodes ignore. Their 1000 without the reason is
certainly not theirs, so the player is lost like after a reset, and no threshold applies. Test: `ExplicitLeaveIT`.

Treating every such 1000 as a proxy's was rejected: it is how clients of 0.3.0 leave, and their rooms would wait for them. For those
clients the two frames are identical, so the threshold stays.

The reason alone proved fragile: two test wrappers of `WebSocket` dropped it, which turned a leave into a loss. So the SDK also sends
a `leave` frame, to which earlier nodes reply with a harmless error.

## A proxy that returns after 4 s

A model tester of histories found that the seats of slow links were released after one allowance although a question awaited them,
in 8 of 8 rooms. `explicit_leave` removes that for current clients.

For the others, keeping such a seat while a question awaits it was tried and undone. After the last two players had really left, no client
was heard, so the wait never ended, and a host that opened questions back to back stalled for over 10 minutes.

## A threshold of one

Doubting every 1000 without the reason was tried again, and does keep the seat after a proxy's single close. But 0.3.0 documents that frame as
the way to leave. Each such leave then kept its seat for 8 s, and was no [departure](departures-stop-the-wait.md), so two cases of
`DepartureTest` got no ruling. It was undone: it breaks every leave of those clients to cover an unusual proxy.

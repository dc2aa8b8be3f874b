# The OkHttp client left Nagle's algorithm on

**Found by** a model tester, by reading. The delay was not measured.

**Cause.** OkHttp sets no `TCP_NODELAY`, so an answer could wait a round trip for the acknowledgement of `displayed`.

**Fix.** The client's socket factory sets it.

**Test.** `PlayerClientTest.okHttpDisablesNaglesAlgorithm`.

# The SDK's unit tests depended on a random jitter

**Found by** a CI run, in which "an unload reaches both connections" failed once.

**Cause.** The test advances its clock by 10.1 s, and then accepts the standby. That is dialed after 2 to 10 s, and abandoned after 8 s, so
the lowest jitters had already closed it. Only some tests replaced `Math.random`.

**Fix.** `FakeBrowser` replaces it for every test. The product is unchanged.

# /play on a drained node never joined

**Found by** a model tester of the player clients. A reloaded page stayed at "Connecting".

**Cause.** The page knows only the serving node until a welcome, and that node refused joins without naming another.

**Fix.** A refusal for draining or overload follows a `move` with the other endpoints. One for an unreachable primary does not:
the promise check requires that a node without a quorum sends nothing but pings. A page that such a node served waits until it recovers.

**Test.** `ClusterCommandsIT` joins through the drained node.

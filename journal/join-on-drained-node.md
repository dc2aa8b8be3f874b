# /play on a drained node never joined

**Found by** a model tester of the player clients. A reloaded page stayed at "Connecting".

**Cause.** The page knows only the serving node until a welcome, and that node refused joins without naming another.

**Fix.** A refusal for draining, overload or an unreachable primary follows a `move` with the other endpoints.

**Test.** `ClusterCommandsIT` joins through the drained node.

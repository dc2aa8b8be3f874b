# A proxy kept routing to a node that was cut off

- **Found by** a model tester of clients, with nginx and Chromium.
- **Symptom.** After 50 s without its peers, a node still answered `/readyz` and `GET /v1/play` with 200. Both reloads on an 800 ms link that nginx passed to it lost to a slower player.
- **Cause.** Readiness was latched after the first recovery.
- **Fix.** Both probes fail while connections to a peer time out and the node knows no leader of any group. Refused connections do not count: the peers are then down, and the survivor should stay reachable for `status`.
- **Cost.** If two of three machines lose power, the survivor is not ready either, so `status` needs that node's own URL. In a partition's first seconds the probes still succeed.
- **Test.** `FollowerLinkIT.anIsolatedNodeFailsItsRoutingProbesUntilItsLinksRecover`, which timed out without the fix. The tester's script then gave the right winner in 6 of 6 reloads.

# A proxy kept routing to a node that was cut off

- **Found by** a model tester of clients, with nginx and Chromium.
- **Symptom.** After 50 s without its peers, a node still answered `/readyz` and `GET /v1/play` with 200. Both reloads on an 800 ms link that nginx passed to it lost to a slower player.
- **Cause.** Readiness was latched after the first recovery.
- **First attempt.** Both probes failed while connections to a peer timed out and the node knew no leader. A model tester of the fix stalled the whole peer network for 12 s. No node was ready, nginx answered a reload of `/play` with 503, and that player never returned.
- **Fix.** The plain probes are unchanged, since a node cannot know that others are better off. With `reject_isolated=1` they fail, and `deploy/nginx.conf` prefers the nodes that pass, but falls back to any ready one.
- **Cost.** The proxy lists the nodes once more. In a partition's first seconds the probes still succeed.
- **Tests.** `FollowerLinkIT.anIsolatedNodeFailsItsRoutingProbesUntilItsLinksRecover`, and `NginxIT.servesThePlayerPageWhileEveryRunningNodeIsIsolated`, which fails without the fallback.

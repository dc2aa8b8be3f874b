# A drain took a token's last endpoint while that node restarted

- **Found by** a model that read the code of [the leases](endpoint-leases.md).
- **Symptom.** A drain that was refused while the node ran was accepted from its SIGTERM until its return.
- **Cause.** The check skipped every node that was not live.
- **Fix.** It skips only a node that already drains, or has been down for `cluster.rebuild_delay_ms`.
- **Cost.** The drain of such a node waits for that delay if the node is really lost.
- **Test.** `MapPlannerTest.drainOfATokensLastEndpointIsRefusedUntilTheNodeIsLost`.

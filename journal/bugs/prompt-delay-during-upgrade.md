# A delayed prompt gave a verified win during an upgrade

- **Found by:** The rolling upgrade test; a model tester of backups showed it on real processes.
- **Symptom:** With a node of release 0.2.0 in the cluster, a paused gateway let a slower player win, verified and unflagged.
- **Cause:** Records of protocol version 2 have no prompt delay, and the primary dropped it.
- **Fix:** Without that field, the logged round trip counts from the start of the fan-out. Refusals still use the measured one.
- **Test:** `PromptDelayTest.roundTripOfProtocolVersion2IncludesThePromptDelay`. `RollingUpgradeIT` now exempts only the
  questions that a process of release 0.2.0 may have ruled, and none in an upgrade from 0.3.0.
- **Cost:** Until such an upgrade ends, queued prompts and the answer's way to the primary count toward a flag.

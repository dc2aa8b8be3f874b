# Nodes that did not start, and false reports

Found by model testers who read public bug reports of similar systems, and who followed the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Late DNS left the systemd unit failed | Ten immediate exits reached its start limit | A start waits up to a minute for its addresses, so a mistyped host also takes that long to fail. It is logged at once | `ListenAddressesTest` |
| No cluster formed if a name had two addresses | Only the first was dialed | A failed attempt selects the next. `recover` and `confirm-disk` make one attempt, and still need the right address | `ConnectorTest` |
| `.DS_Store` or `shard-0.bak` stopped a start | Every entry counted as a segment or a group | Hidden files, and directories that are not named like a group, are ignored | `SegmentedLogStorageTest`, `ClusterIdentityTest` |
| A DER certificate stopped the node | It was decoded as text | It is read as bytes, as in 0.4.0 | `PemFilesTest` |
| `status` reported stopped shards after the first replacement had joined | It counted that member in the group's size, but not among the running ones | A joiner that has caught up counts | `ControlRecoveryTest` |
| SIGTERM left a hidden partial backup | Only `finally` deleted it | The JVM's exit does too. SIGKILL still leaves it | Run on real processes |
| `--for-backup` bound a cluster to a damaged file | It read only the index | It verifies the checksum of every page | `BackupIT` |

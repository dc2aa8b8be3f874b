# With a low open-file limit, joins halted all nodes

- **Found by** a model tester, with a limit of 1,024 and 24 replicas on each node.
- **Symptom.** Players below the default connection limit took the last descriptors. Every node then failed to open its next log segment, and exited.
- **Cause.** The default left 512 descriptors to storage, whatever the number of replicas.
- **Fix.** It leaves 256, and 140 for each replica that `node.shard_count` and the replication factor imply. If that exceeds seven eighths of the limit, the node logs a warning.
- **Test.** `FileDescriptorLimitTest`.
- **Cost.** Fewer connections under a low limit: with 3 replicas, 348 instead of 512 at 1,024. With 24, nothing changes above 90,400.
- **Still open.** After that warning, or with many more replicas than its share, a node's large stores can exhaust the limit.

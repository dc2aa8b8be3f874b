# A new primary ran out of heap

- **Found by:** a model tester, with 600 rooms whose last question had 10,000 `excluded_players`, 256 MiB of heap and one SIGTERM.
- **Symptom:** The new primary exited with `OutOfMemoryError`, so the shard lost its majority during a restart.
- **Cause:** Each room kept its last question's decoded settings from its first welcome on, in no budget. Withheld rulings, recent outcomes, media lists and host messages were kept in the same way.
- **Fix:** A room keeps only the prompt and the window of the settings. All five kinds are entries of one `DeliveryCache` for each primary, which evicts the least recently used value.
  A node's caches share 1/16 of its heap. An evicted withheld ruling is released from the archive, as after a failover.
- **Tests:** `PrimaryHeapTest` and `DeliveryCacheTest`. The core's 1,155 tests also ran once with a limit of 0. One then saw an `outcome` frame twice; the others passed.
- **Cost:** Store reads after an eviction.
- **Rerun:** The tester's case passes. Another tester's 1,500 rooms survived a failover on heaps of 128 MiB.

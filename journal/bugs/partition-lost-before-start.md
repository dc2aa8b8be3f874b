# A feed consumer that started after a restore missed a lost partition

- **Found by** a developer of the restore, by reading.
- **Symptom.** The consumer had a cursor of a partition that the backup lacks, and `onRestore` was not called.
- **Cause.** It read only the partitions of `/v1/feeds`, and a restored cluster cannot know which ones it lost.
- **Fix.** The Node consumer also reads each partition in `cursors`. With a cursor loader, both consumers read those of `listSavedPartitions`, which is optional so that programs for 0.3.0 keep working. Probing the loader with the next IDs was rejected: the partitions of an earlier restore start at an ID that depends on the clock.
- **Cost.** A key in `cursors` that never was a partition now causes an error.
- **Test.** `feed-consumer.test.js` and `HostClientTest.reportsAPartitionThatARestoreLostBeforeTheStart`.

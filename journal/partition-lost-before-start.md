# A feed consumer that started after a restore missed a lost partition

- **Found by** a developer of the restore, by reading.
- **Symptom.** The consumer had a cursor of a partition that the backup lacks, and `onRestore` was not called.
- **Cause.** It read only the partitions of `/v1/feeds`, and a restored cluster cannot know which ones it lost.
- **Fix.** The Node consumer also reads each partition in `cursors`. A cursor loader cannot list its partitions, so the bug remains with `loadCursor` and in Java.
- **Cost.** A key in `cursors` that never was a partition now causes an error.
- **Test.** `feed-consumer.test.js`, whose `loadCursor` variant is expected to fail.

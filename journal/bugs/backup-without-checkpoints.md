# A backup at protocol version 2 restored rooms without settings, and voids without events

- **Found by** a tester of backups.
- **Symptom.** 17 of 478 restored rooms had no name, and retention deleted them at once. 35 of 202 questions were void without a `judgement` event, which the repeated void did not append.
- **Cause.** That format is read in key order while the shard changes. The restore invented the missing headers, and kept whatever was newer than the feed.
- **Fix.** `BackupCut` takes the feed as the shard's moment, ends it before the first event of a room without a header, and omits all that is newer. Appending the missing events instead would reuse positions of the original feed. A shard that 0.2.0 had restored keeps everything, because it has served it; `ExpireRoom` drops the expiry of its invented headers. Cost: what was written during such a backup may get 410. A room that was deleted during it stays deleted, because its data is gone; its events follow a gap.
- **Test.** `ShardPagesTest`, `RestoreTest.retentionKeepsARoomWhoseHeaderWasMissing`.

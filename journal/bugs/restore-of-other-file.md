# A cluster restored another file than the one it was prepared for

- **Found by** a tester of backups.
- **Symptom.** `restore` accepted an older backup, and then refused the right one.
- **Cause.** Only the shard IDs were compared before the first page.
- **Fix.** `--for-backup` stores the file's SHA-256 as `cluster.backup_id`, and nodes refuse other pages. Cost: it reads the whole file.
- **Test.** `RestoredClusterIT.refusesAnotherFileWithTheSameShards`.

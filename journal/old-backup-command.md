# The `backup` command of 0.3.0 labels an upgraded cluster's data as its own format

- **Found by** a model tester of the fix to [the backup's format version](new-backup-in-old-release.md).
- **Symptom.** 0.3.0 restores such a file without a refusal, and a `time_limit` ruling lacks its answers. 0.4.0 restores the same file correctly.
- **Cause.** The command writes the file's version, and the nodes serve pages of version 3 to any command.
- **Open.** 0.3.0 decodes pages in `backup` as in `restore`, so a higher page version, like a refusal, would stop its scheduled backups. No fix was built.
- **Test.** `BackupRoutesTest`, which is expected to fail. It checks the page's version, and does not run 0.3.0.

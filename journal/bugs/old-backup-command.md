# The `backup` command of 0.3.0 labelled an upgraded cluster's data as its own format

- **Found by** a model tester of the fix to [the backup's format version](new-backup-in-old-release.md).
- **Symptom.** 0.3.0 restored such a file without a refusal, and a `time_limit` ruling lacked its answers. 0.4.0 restored the same file correctly.
- **Cause.** The command writes the file's version, and the nodes served pages of version 3 to any command.
- **Fix.** A page has version 4 if it holds a value that 0.3.0 decodes wrongly: the header of a `time_limit` ruling, or a feed item with a flag of `recover`.
  0.3.0 ignores the other additions, so it flags the successor of a disqualified buzzer winner by its own, weaker rule.
- **Cost.** 0.3.0 decodes pages in `backup` as in `restore`, so its `backup` fails while the cluster holds such a value. Other backups work as before.
- **Rejected.** Padding a page beyond the request limit would stop only the old `restore`, but also every other program that imports the pages which it exported.
- **Test.** `BackupRoutesTest`. On real processes, the old command exits with code 1 and names the version.

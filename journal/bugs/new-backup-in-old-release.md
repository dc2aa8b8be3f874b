# Release 0.3.0 restored a backup of 0.4.0, and misread it

- **Found by** a model tester of backups.
- **Symptom.** The answers of a `time_limit` ruling were missing.
- **Cause.** Stored values gained flags, but the backup kept its format version.
- **Fix.** At protocol version 4 a backup has `format_version` 3, which 0.3.0 refuses. The files of the old `backup` command
  lack the mark, which has [its own entry](old-backup-command.md).
- **Test.** `BackupExporterTest`. `StoredFormatUpgradeIT` expects the new number in the old release's refusal.

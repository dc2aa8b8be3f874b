# A backup failed when the protocol version rose

- **Found by** a model tester of backups.
- **Symptom.** `backup` exited with "checkpoint_id is required".
- **Cause.** The command chose its format once, and an upgraded cluster refuses pages without a checkpoint.
- **Fix.** The command starts over, as after a lost checkpoint.
- **Test.** `BackupExporterTest`.

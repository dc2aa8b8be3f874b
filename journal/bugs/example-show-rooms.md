# The example paid foreign rooms, replayed paid ones and skipped others

- **Found by:** a model tester of connectors
- **Symptom:** A rehearsal room with the same name was paid. After a restore, a paid room was played again. A room that closed
  while another show ran was never paid.
- **Cause:** The ledger did not record which rooms belong to a show, and all shows shared one feed cursor.
- **Fix:** The ledger saves each show's room IDs before the feed is read, and keeps cursors for each show.
- **Test:** `web/test/example/ledger.test.js`.
- **Cost:** Each new show reads the feed from its start.

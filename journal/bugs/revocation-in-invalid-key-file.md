# An invalid key file kept a revoked key, or revoked all

- **Found by:** a model tester of keys
- **Symptom:** A deleted API key kept working if the typo was at the end of the file or the file had a backslash. `"api_keys":
  [""]` stopped every write while `status` said that the previous content was in use.
- **Cause:** The check guessed from the last character whether the file was truncated, gave up on escapes, and did not report what
  it refused.
- **Fix:** Content that two reads in a row find is complete. Escapes are decoded, a key moved to the read-only list loses write
  access, and a key that is put back works again. A list of only blank keys is an unset template variable, not a deletion.
  `status` and the log name the refused keys by position.
- **Follow-up:** a model tester of this fix found that a file cut off inside a last `api_keys` list revoked every key. A list that
  does not end in the text now revokes nothing.
- **Comments:** a key in a comment or an unknown field, which both make the file invalid, was still found in the text. A key now
  counts only as a whole value in its list, outside comments. [The current rule](semicolon-revokes-api-key.md) also covers typos.
- **Test:** `ClientSecurityTest`, the tests of invalid files.
- **Cost:** The files are read every second instead of every 2 s.
- **UTF-16:** the JSON parser read such a file, but the search for deleted keys did not. `AsciiText` now drops NUL bytes and byte order marks, for PEM files too.
- **A shorter rule was rejected:** "a key stays in force if the text has it outside comments" needs a quarter of `KeyRevocations`, by estimate. It leaves write access to a key
  that was moved to the read-only list or to a field such as `old_api_keys`. Revoking nothing in an invalid file keeps a leaked key working.

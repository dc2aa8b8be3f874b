# A truncated key file revoked scoped keys

- **Found by** a model tester.
- **Symptom.** After an interrupted copy of the key file, every scoped key after the cut got 401, and a follower exited. So did a key whose `secret` was misspelled.
- **Cause.** Any `}` counted as the end of the file, and any `]` as that of the list, but each scoped key has both.
- **Fix.** The check follows the depth of the lists, and ignores the secrets. A misspelling counts if some entry lacks `secret`.
- **Test.** `ClientSecurityTest.truncatedOrMisspelledFileRevokesNoScopedKey` cuts the file at every length.

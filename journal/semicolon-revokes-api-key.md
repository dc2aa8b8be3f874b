# A semicolon in the key file revoked a live API key

- **Found by:** a model tester of the fix for commented-out keys, before the release
- **Symptom:** After a semicolon was typed for a comma or a colon, the keys on the rest of the line got 401.
- **Cause:** Every semicolon counted as the start of a comment, and a key before a colon as a field's name.
- **Fix:** A semicolon starts a comment only at the start of a line, and a field's name is shorter than a key.
- **Test:** `ClientSecurityTest.revokesAnApiKeyThatIsCommentedOut`.

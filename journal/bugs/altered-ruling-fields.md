# `verifyRuling` accepted three kinds of alteration

- **Found by:** a model tester of connectors
- **Symptom:** An unpaired surrogate in place of U+FFFD, `flags: ""` and a removed `digest` all verified.
- **Cause:** The digest encoder coerced those values, and an absent digest was not compared.
- **Fix:** The encoder checks every value's type, and the digest is always compared.
- **Test:** `certificates.test.js`.

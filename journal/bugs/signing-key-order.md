# `status` missed nodes that sign with different keys

- **Found by:** a model tester of keys
- **Symptom:** A node that missed the reordering step of a rotation issued tokens that died with the old key.
- **Cause:** Fingerprints ignored the order of a list.
- **Fix:** The first token key and signing key have their own fingerprints. The old fields are unchanged, so that a rolling
  upgrade reports no false risk.
- **Test:** `ClientSecurityTest.fingerprintsShowWhichKeySigns`.

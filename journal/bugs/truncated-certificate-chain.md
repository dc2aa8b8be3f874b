# A truncated chain replaced the working one

- **Found by:** a model tester of keys
- **Symptom:** The node served its leaf alone, and reported no failure.
- **Cause:** The JDK's `CertificateFactory` skips an incomplete last block.
- **Fix:** One reader for the client chain and the peer authorities counts the blocks. A cut exactly between two blocks is a valid
  file, and cannot be detected.
- **Test:** `ClientTlsTest.keepsItsChainIfTheFileEndsInsideALaterCertificate`.

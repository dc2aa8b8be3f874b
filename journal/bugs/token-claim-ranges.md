# Tokens with extreme claims were accepted

- **Found by:** a model tester of operator tools
- **Symptom:** A signed token with an empty `aud`, an `nbf` near 9e18 or an `exp` near -9e18 could join.
- **Cause:** The JWT library's conversion of seconds to milliseconds overflows, and it reports an empty audience like an absent
  one.
- **Fix:** These claims are read from the payload, with a saturating conversion.
- **Test:** `ClientSecurityTest.rejectsInvalidClaims`.

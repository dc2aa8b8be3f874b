# A ruling at the time limit failed verification

- **Found by:** a model tester of the clients, before the release
- **Symptom:** `verifyRuling` rejected every `time_limit` ruling, and the example exited before its payout.
- **Cause:** The log format that ranks nobody at the limit leaked into the digest's first string, as `fairbuzz-ruling-3`.
- **Fix:** That string depends only on whether the ruling has a `close_reason`, as the protocol says. No release logged that format.
- **Test:** `WallTimeLimitTest.rulingAtTheLimitHasThePublishedDigest`. The simulation now verifies every ruling's digest.

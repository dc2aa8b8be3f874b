# `verify` passed a contradicted final certificate

- **Found by:** a review of unconfirmed leads.
- **Symptom:** Given a certificate with `final=true` and another with more judgements, `verify` printed `SUPERSEDED` and exited with 0, although the first one's winner may have been paid.
- **Cause:** It compared only the judgements. A restore or a recovery can lose a close, or a judgement before the next close, so the two belong to different histories.
- **Fix:** The final certificate fails, and the exit code is 1.
- **Test:** `VerifyCommandTest.rejectsAFinalCertificateThatLacksAJudgement`.

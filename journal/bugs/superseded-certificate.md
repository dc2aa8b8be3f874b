# `verify` accepted a superseded certificate

- **Found by** a model tester of the host API.
- **Symptom.** Given certificates from before and after a disqualification, it printed both winners as `current_winner`.
- **Cause.** It checked each certificate alone.
- **Fix.** It reports a certificate as `SUPERSEDED`, without a winner, if another extends its judgements, and fails if two
  contradict each other.
- **One certificate alone** could not show that no judgement followed it. One that is signed after the room's close now has `room_closed: true`, and
  `verify` prints `final=true` for it and `final=false` for any other. The node reads the room before the question, so the claim covers every judgement.
- **Cost.** One more read for each certificate.
- **Limit.** Restoring an earlier backup loses the close, like everything after that backup. The certificates of such a room have `judgements_may_be_missing`.
- **Test.** `reportsASupersededCertificateWithoutItsWinner` and `reportsWhetherAJudgementCanFollowACertificate` in `VerifyCommandTest`, and `AuditIT`.

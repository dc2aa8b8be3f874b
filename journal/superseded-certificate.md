# `verify` accepted a superseded certificate

- **Found by** a model tester of the host API.
- **Symptom.** Given certificates from before and after a disqualification, it printed both winners as `current_winner`.
- **Cause.** It checked each certificate alone.
- **Fix.** It reports a certificate as `SUPERSEDED`, without a winner, if another extends its judgements, and fails if two
  contradict each other. One certificate alone still cannot show that it is the newest: a signature cannot cover later events.
  A signed claim that the room is closed would prove it for a final certificate only, and not across a restore.
- **Test.** `VerifyCommandTest.reportsASupersededCertificateWithoutItsWinner`; `namesNoWinnerOfASupersededCertificateAlone` is
  expected to fail.

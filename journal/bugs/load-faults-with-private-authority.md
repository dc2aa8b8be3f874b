# `fairbuzz load` could not inject faults into a cluster with a private authority

- **Found by** a model tester of the limits.
- **Cause.** The readiness probe trusted only the JDK's certificates, and a restart rewrote the manifest without `ca_file`.
- **Fix.** The probe uses `--trusted-certificates` or `ca_file`, and the manifest keeps it.
- **Also.** For a ruling that nobody had read during the run, the checker guessed the close at 3 s after the window, and so called every such `time_limit` early.
  It now reports that only if the next question opened within the 60 s, which is the only evidence. The ruling still counts in `wall_time_limit_rulings`.
- **Tests.** `ClusterProcessesTest`, `HistoryCheckerTest.wallTimeLimitThatNobodyReadIsEarlyOnlyIfTheNextQuestionShowsIt`.

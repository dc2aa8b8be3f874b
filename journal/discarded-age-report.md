# A lagging replica discarded a question's age

- **Found by:** The simulation, seed 72060828.
- **Symptom:** Honest answers were flagged `unverified_round_trip`, although one replica had kept its clock and could be reached.
- **Cause:** That replica had started 0.2 s before the opening, on an empty disk. Both others reported the age to it, but it ignored
  a question that it had not applied. They then restarted, and the next primary asked it while it still lagged. A snapshot
  installation discarded every age too.
- **Fix:** A replica keeps such ages for up to 10 minutes, passes them on, and adopts them once the question is open in its state.
  With only this change, the seed has the same faults up to the failover, and its answers are bounded.
- **Test:** `AgeExchangeTest.laggingReplicaPassesOnAReportedAge`, `InheritedAgeTest.ageSurvivesASnapshotInstallation`.
- **Cost:** One map entry for each such question.

Stress seed 83030395 had the same symptom, after two of three replicas restarted within 0.5 s of the opening. It ran on an
uncommitted tree, so it cannot be replayed, and the common cause is an inference.

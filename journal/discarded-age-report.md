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

## Still open

In seed 92018309, one of 30,000 with only restarts and slow disks or networks, two replicas failed within 0.1 s of the opening's commit. The
third had not heard of it. One of the two came back with the opening inside its snapshot, and the other with an empty disk, so no
log held its clock readings. The answer counted, flagged `unverified_round_trip`.

In seed 99055868, four of five replicas restarted while the fifth was recovering from an empty disk. It got the opening 12 s late, in a snapshot.

Keeping reported ages cannot help, because a replica asks for none while it knows of no open question. A fix needs a reading in each stored question, and a message that asks a lagging
replica to convert it. That change of the stored format was not attempted. `AgeExchangeTest` has the expected failure.

Stress seed 83030395 had the same symptom after two restarts within 0.5 s of the opening, which fits either cause.

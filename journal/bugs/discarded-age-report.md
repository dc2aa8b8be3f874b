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

## An opening inside a snapshot

In seed 92018309, one of 30,000 with only restarts and slow disks or networks, two replicas failed within 0.1 s of the opening's commit. The
third had not heard of it. One of the two came back with the opening inside its snapshot, and the other with an empty disk, so no
log held its clock readings. The answer counted, flagged `unverified_round_trip`.

In seed 99055868, four of five replicas restarted while the fifth was recovering from an empty disk. It got the opening 12 s late, in a snapshot.

- **Fix:** From protocol version 4, a snapshot holds the readings that were logged ahead of each open question. A replica converts them
  when it installs the snapshot, and whenever a reply relates its clock to another. So the replica that kept its clock only has to reply.
- **Not chosen:** A new log record, which every opening would pay for. The readings have a key of their own that no digest or
  backup covers, so no record's effect changes.
- **Test:** `AgeExchangeTest.replicaThatGotTheOpeningOnlyInASnapshotReportsItsAge` and `restartedReplicaConvertsAReadingOfItsSnapshot`.
  With only this change, both seeds pass on their own commits, and their traces are equal until a new primary resumes the question.
- **Cost:** A room ID and one reading of each replica for each open question, in memory and in a snapshot.
- **Remains:** A snapshot from before the end of the upgrade from 0.3.0 has no readings.

Stress seed 83030395 had the same symptom after two restarts within 0.5 s of the opening, which fits either cause.

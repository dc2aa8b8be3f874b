# A point of the archive had a show's ruling, but none of its answers

- **Found by** a model tester, who delayed one request of the follower by 2.5 s.
- **Symptom.** After the restore of that point, the winner's answer, the standings and her disqualification got 410 `not_in_backup`.
- **Cause.** After a second of retries, the follower committed a cut that had failed its consistency check, like any other.
- **Fix.** Such a commit holds its changes, but is no point. `--from` selects the last consistent one, and no event is marked as archived until the next.
- **Test.** `ArchiveWriterTest`: `cutDuringWritesOfShowsIsArchivedButIsNoPoint` and `unchangedCutBecomesAPointOnceItIsKnownToBeConsistent`.
- **Cost.** While shows write without a pause of two requests, the newest point and `archived_position` do not advance.

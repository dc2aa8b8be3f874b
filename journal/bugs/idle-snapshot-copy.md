# A paused follower blocked erasure and log compaction

- **Found by** a developer, from an intermittent setup error of a regression case.
- **Symptom.** The leader refused every snapshot for over 80 s, because "a follower is copying the previous one". That follower was paused.
- **Cause.** An InstallSnapshot request has a timeout of one day, and only a broken connection ended it sooner. Until then it pinned the snapshot and the log.
- **Fix.** `SnapshotInstalls` fails the request once its follower has answered no heartbeat and requested no chunk for 8 election timeouts. It sends none to such a follower, because the library retries at once.
- **Cost.** A follower that is idle for 6 s, by default, starts its copy over. One whose disk hangs [stops](hung-snapshot-copy.md).
- **Test.** `SnapshotInstallsTest`.

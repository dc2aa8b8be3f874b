# `recover` skipped a control group that had just formed on empty disks

- **Found by** `RecoverCommandIT` in CI.
- **Symptom.** `recover` printed "control: unchanged, because it has a leader" and succeeded, but no leader confirmed a map afterwards.
- **Cause.** The empty founders had elected a leader before the map reached them. A replica reported the lost history only once it had caught up,
  and `recover` ran in the 40 ms in which only the leader had.
- **Fix.** A replica that was admitted with only empty logs also reports it while it catches up.
- **Test.** `ReplicaRecoveryTest.overrideResetsALostHistoryBeforeEmptyFoundersHaveCaughtUp`.

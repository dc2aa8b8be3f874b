# The rolling upgrade test's load ended before the upgrade

- **Found by:** CI, on a machine with a load average of 90
- **Symptom:** `assertStillPlaying` failed in 4 of 4 runs, and passed in each run on quiet cores.
- **Cause:** The 40 rounds last 160 s. Two further load generators took 25 to 30 s each to start, four node restarts 20 s each,
  and the test then plays for 30 s. No wait of the product was involved.
- **Fix:** 65 rounds. No assertion, limit or rate changed, and every added round is checked.
- **Test:** `RollingUpgradeIT`.

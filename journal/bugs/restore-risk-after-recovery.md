# The status could hide an unfinished restore

- **Found by:** a review of unconfirmed leads.
- **Symptom:** With a fake shard whose restore returns from finished to importing, as after a recovery from a lagging survivor, the status had no risk.
- **Cause:** Each node cached a finished restore for ever.
- **Fix:** The status reads each restored shard. It waits up to 1 s for an unavailable one.
- **Test:** `RestoredShardsTest`.

# A drain succeeded after an attempt with its key was refused

- **Found by:** a model tester of fencing
- **Symptom:** A delayed attempt drained a node although the caller had got 409 `drain_refused`.
- **Cause:** The control group stored only the write IDs of drains that took effect.
- **Fix:** It also commits the ID of a refusal, before it replies.
- **Test:** `ClusterCommandsIT`, the refused drain with a fixed key.

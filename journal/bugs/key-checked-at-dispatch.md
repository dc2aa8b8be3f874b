# A removed API key completed a write

- **Found by:** a model tester of keys
- **Symptom:** A request that sent its headers before the removal and its body 20 s after it voided a question.
- **Cause:** The key was checked only when the headers arrived.
- **Fix:** It is checked again when the request is dispatched. A long poll that has begun still returns, within 30 s.
- **Test:** `KeyRevocationTest`.

# The Java client ignored a pass of an earlier session

- **Found by:** a model reviewer of the same fix in the SDK.
- **Symptom:** `submitAnswer` returned true for an answer that the server must refuse as `already_passed`.
- **Cause:** The codec dropped the prompt's `passed`.
- **Fix:** `Prompt` has that component, and keeps its former constructor. The session calls `onPass`, and takes no answer.
- **Test:** `PlayerSessionTest.passOfAnEarlierSessionIsFinal`.

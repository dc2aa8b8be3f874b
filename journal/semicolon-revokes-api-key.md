# A semicolon in the key file revoked a live API key

- **Found by:** a model tester of the fix for commented-out keys, before the release
- **Symptom:** After a semicolon was typed for a comma or a colon, the keys on the rest of the line got 401.
- **Cause:** Every semicolon counted as the start of a comment, and a key before a colon as a field's name.
- **First fix, replaced:** A semicolon started a comment only at the start of a line. A key that was commented out within a line then kept working. Six patterns that each read the text in their own way also revoked keys after one missing quote.
- **Fix:** One tokenizer, which needs no balanced quotes, and one rule: a previous key stays in force only as a whole value of its field, outside comments. `status` lists the keys in force and the refused ones.
- **Cost:** `"new"; "old"` is the same text whether the semicolon is a typo or a comment, so no rule can serve both. It counts as a removal, as do a misspelled `read_only_api_keys`, and a key after a stray colon or bracket, which may be in another field.
- **A gap that a second model tester found:** A field did not end at its `]`, so `["new"], "old"` kept the old key. It ends there now.
- **Test:** `revokesAnApiKeyThatIsCommentedOut`, `missingQuoteRevokesNoKey` and `revokesTheKeysOfARenamedReadOnlyList` in `ClientSecurityTest`. The case that expected `"new"; "old"` to keep the key now expects its refusal.

# A semicolon in the key file revoked a live API key

- **Found by:** a model tester of the fix for commented-out keys, before the release
- **Symptom:** After a semicolon was typed for a comma or a colon, the keys on the rest of the line got 401.
- **Cause:** Every semicolon counted as the start of a comment, and a key before a colon as a field's name.
- **First fix, replaced:** A semicolon started a comment only at the start of a line. A key that was commented out within a line then kept working. Six patterns that each read the text in their own way also revoked keys after one missing quote.
- **Second fix, replaced:** One tokenizer without balanced quotes. It took every semicolon for a comment, every word before `:` or `[` for a field's name, and the first `]` for the list's end. A second model tester showed that a stray one of these revoked all later keys.
- **Fix:** A previous key stays in force exactly if it is a whole value, outside comments, between the name of its list and that list's last `]`. A name is shorter than a key, and may be misspelled by two letters. `status` lists the keys in force and the refused ones, from the map that refuses them.
- **What no rule can decide:** `"new"; "old"` at the end of a line is the same text whether the semicolon is a typo or a comment. It is a comment at the start of a line, or if the file is JSON when it is read so.
- **Cost:** A key behind a semicolon within a line stays in force if the file has a syntax error too. Renaming `api_keys` beyond a misspelling revokes its keys, as it did for the read-only list.
- **Test:** In `ClientSecurityTest`, `singleTypoRevokesNoKey` deletes each character of three layouts, and replaces or precedes it with each of 12 punctuation marks. See also `revokesAnApiKeyThatIsCommentedOut`. The second fix fails 19 of their cases.

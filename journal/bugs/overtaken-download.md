# The next list cancelled the download of an open question

- **Found by:** a model tester of the clients
- **Symptom:** A 200 ms pause flipped the winner in 8 of 11 questions whose preload had 500 ms left.
- **Cause:** A list can overtake a prompt, and the SDK retained only finished files.
- **Fix:** A running download that leaves the list also continues, until it fails or a prompt names another file.
- **Test:** `media.test.js`, "finishes a download first". Another test there expected the cancellation at the list, and now
  expects it at the prompt.
- **Cost:** A withdrawn file's download delays the next list's first.

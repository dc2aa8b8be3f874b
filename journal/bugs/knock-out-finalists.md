# The example selected the wrong finalists

- **Found by:** a model tester of the example, without any fault.
- **Symptom:** A player was paid for the qualifier but barred from the final. A cheat who was rejected in review played the final alone and was paid for it. A banned player took the only slot.
- **Cause:** The finalists came from the ranking, which ends at a buzzer cutoff, before any review and regardless of bans.
- **Fix:** They come from all accepted answers, without banned players, after the review of the qualifier's winner. A judgement or late answer that follows the selection holds the final's winner for review.
- **Cost:** A final waits for a person if the qualifier's winner is doubtful.
- **Test:** `knock-out.test.js` and `reviews.test.js` in `web/test/example`.

# A restarted example readmitted an eliminated player

- **Found by:** a model tester of the [selection of finalists](knock-out-finalists.md).
- **Symptom:** A finalist was banned, and the backend restarted. An eliminated player then played the next question, and was paid for it.
- **Cause:** Each start selected the finalists again, from the bans and judgements of that moment. It ignored that an opened question had another list.
- **Fix:** The `allowed_players` of an opened question replace the repeated selection.
- **Test:** "a restart readmits no eliminated player in place of a banned finalist" in `web/test/example/restarts.test.js`.

# No alert fired for rulings without a winner

- **Found by:** a model's review of a run in which 1,834 questions ended at the time limit.
- **Cause:** `deploy/prometheus-alerts.yml` looked only at the waits of rulings with `all_responded`.
- **Fix:** The alert `FairbuzzRulingWithoutWinner`. Its series exists from a node's start, so the first such ruling counts.
- **Test:** `QuizFaultsIT` checks that a node exports every metric of the alerts. No test evaluates the rule.

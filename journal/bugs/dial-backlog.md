# Wrong winners after a restart: the generator held the dials

- **Found by:** A model auditor's [rerun](overload-reruns.md) of a restart of 12 nodes on 3 cores that the generator shared.
- **Symptom:** 8 wrong winners, in a run without a trace.

These runs on the server of 73d13d9f logged when each attempt was queued, dialed, opened, welcomed and abandoned.

| Players, rooms, workers | Cores | Eligible refused | Wrong winners |
|---|---|---|---|
| 3,000, 150, 2 | 3, shared | 0 | 0 |
| 4,500, 150, 2 | 3, shared | 6 | 0 |
| 6,000, 150, 3 | 3, shared | 0 | 0 |
| 5,500, 500, 2 | 3, shared | **6,277** | **107** |
| The same, on ed0b4d17 without the trace | 3 for the nodes, 3 for the generator | 0 | 0 |

- **Cause:** The generator. We read the traces of four faster losers of the fourth run. Before the ruling, each of their dials waited at least 7.7 s of its attempt's 8 s
  in the worker's queue. Most sockets that were then dialed opened within 0.1 s, and all were abandoned at once. The six losers of the second run
  waited 4.3 to 8 s. For all 6,277, the worker held a dial for over 1 s of the last 8.2 s before the ruling.
- **Fix:** The history records these waits. The report counts such losses as `refused_after_dial_lag` and says that the generator needs
  CPU, and each example has its `dial_lag_us`. They still count as `eligible_refused` and `wrong_winners`, so a server fault in the same run is not hidden.
- **Test:** `HistoryCheckerTest.dialLagBeforeTheRulingIsReportedAndExemptsNothing`.
- **Remains:** A real proxy that holds new connections for as long loses answers too, which is a known issue.

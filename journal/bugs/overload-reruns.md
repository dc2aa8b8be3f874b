# Reruns of the unexplained overload and restart failures

Earlier runs had wrong winners under [overload](../decisions/overload.md), unflagged false wins after a [full restart](../decisions/large-failures.md), and a
missed prompt with [fault seed 211](../decisions/fault-testing.md). These are their workloads, scaled to 3 to 5 cores of a busy 32-core VM, one run for each row.
The overload rows add 900 ms links and under-reporting players. In the restart rows, 3% of the players under-report.

| Workload | Commit | Cores of nodes + generator | Answers | Wrong winners | Eligible refused | `time_limit` rulings |
|---|---|---|---|---|---|---|
| Fault seed 211 | c88d0081 | 3, shared | 189,890 | 0 | 0 | 3 of 4,000 |
| `overload`, 17,000 players | c88d0081 | 1 + 2 | 80,096 | 0 | 0 | 0 of 1,200 |
| `overload`, 26,000 players | c88d0081 | 1 + 2 | 198,417 | 0 | 0 | 120 of 3,072 |
| 14,000 joins in 10 s | c88d0081 | 1 + 2 | 28,369 | 0 | 0 | 0 of 400 |
| 35,000 joins in 10 s | 258ad658 | 1 + 2 | 124,178 | 0 | 0 | 0 of 500 |
| Restart of 12 nodes, 3,000 players | c88d0081 | 3, shared | 14,379 | **8** | **428** | 14 of 750 |
| The same, with timed dials | c88d0081 | 3, shared | 14,624 | 0 | 0 | 0 of 750 |
| The same, newest dial first | c88d0081 | 3, shared | 14,622 | 0 | **2** | 2 of 750 |
| The same, with each attempt traced | c88d0081 | 3, shared | 14,616 | 0 | **13** | 3 of 750 |
| Restart of 12 nodes, 1,200 players | 258ad658 | 2 + 1 | 5,871 | 0 | 0 | 0 of 500 |
| Restart of 12 nodes, 3,000 players | 258ad658 | 2 + 3 | 14,624 | 0 | 0 | 3 of 750 |

The rows of 258ad658 ran just before its rebase. No run had an unflagged win beyond the checker's 100 ms, although under-reporting players
won 1,606 questions of the restart rows.

## The losses after the restart

The nodes had recovered 55 s after the kill. The rooms ruled 45 to 55 s later, past the documented bound for players who cannot reach a node, and the losers
joined only then.

The generator held their connections. Its thread starts 4 dials for each poll, and with too little CPU, a dial waited 7 to 8 s of its
attempt's 8 s, for over 50 s on end. Thousands timed out without a socket. The checker does not see that wait, and blames the service.

With the newest dial first, the mean wait fell, but some players starved instead. All three sampled losers of the traced run had no socket
for the last 16 s or more, and a welcome within 0.5 s of their next real dial. That order is no fix, and was dropped. With cores of its own, the
unchanged generator lost nothing.

## What this does not show

- The run with the wrong winners had no trace. A [later one](dial-backlog.md) has.
- Loopback drops no packets, unlike the networks of the runs on 16 servers and 1,000 nodes. Those were not repeated, but [loss was emulated](packet-loss.md).
- The unflagged wins on 100 nodes did not recur, so their cause remains unproved.
- Sustained overload costs winners: 4% of the questions of 26,000 players on one core ended at the time limit.

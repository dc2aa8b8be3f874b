# Wrong winners under packet loss

- **Found by:** Load runs on [16 servers](../decisions/overload.md) and [1,000 nodes](../decisions/large-clusters.md), whose networks dropped packets. Answers
  were refused as `late` and `excessive_delay`, mostly after several reconnects.
- **Method:** A loopback proxy lost each transmission of every client connection with a fixed probability, in both directions. It kept
  the order, and retried after 200 ms (a new connection after 1 s), doubling each time. Each row is one run of 2,000 questions with 1,200
  players and 3 nodes on 3 shared cores.

| Server | Loss | Reconnections | Eligible refused | Wrong winners | Honest winners flagged |
|---|---|---|---|---|---|
| 0.1.0 | 30% | 2,214 | **158** | **29** | 48 |
| 0.3.0 | 30% | 2,741 | 0 | 0 | 1,158 |
| 73d13d9f | 10% | 66 | 0 | 0 | 441 |
| 73d13d9f | 30% | 2,908 | 0 | 0 | 1,171 |
| 73d13d9f | 50% | 19,595 | 0 | 0 | 1,629 |
| 73d13d9f | 65% | 51,825 | **76** | **14** | 1,862 |

Release 0.1.0 shows both kinds of refusal of those runs, so loss alone can explain them. That does not prove that it did.

- **Cause at 65%:** All 14 were traced in the logs of the proxy and of each attempt. Each loser had a connection that was stalled from within
  0.1 s of the opening until the ruling, 11 to 34 s later, and dialed 3 to 5 times in the last 9 s. Nine were welcomed on a new connection, on which
  no answer arrived in time. All 63 refused answers were `late`.
- **Fix:** None. To a node, these players look like ones who have left, so only a longer wait for every departed player would help.
- **Test:** `KnownTimingIssuesTest.playerIsAwaitedWhileAProxyDelaysJoinsWithoutANodeFault` is the expected failure for new connections that
  take longer than the allowance.
- **Not emulated:** Loss between nodes, and congestion control.

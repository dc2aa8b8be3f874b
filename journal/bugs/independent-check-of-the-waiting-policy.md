# An independent check of the waiting policy, the standby and closing

A model tester that wrote none of the code listed the manual's promises, and checked client records from real nodes against them.
Players ran the browser SDK in Node.js, over links of 15 to 900 ms whose connections could be stalled in either direction, or reset.
Most rooms had two players, and the fault hit the faster one. Up to 6,000 idle players kept a single fault from raising an alarm.
The machine was overloaded, so no duration here is a benchmark. The scripts were temporary, and are not in the repository.

## Finds

| Find | Cause | Result after the fix |
|---|---|---|
| Both connections of 3 to 5% of the players stalled for 6 s, and a slower player was the verified winner in 6 of 10 runs. The manual promised an alarm from 2% | The alarm divided by all of a node's connections. Only those that are probed within 1.3 s can count before the first timeout ends, so it needed 6% | It also divides by the connections just probed. Stalls of 4 and 5% are awaited in 10 of 10 runs, and of 3% in 6 of 8 |
| The main connection's node froze while the standby was stalled, on a 900 ms link. With the freeze 700 ms before the opening, 20 of 32 such players lost | The 4.6 s timeout assumed that the client had seen a reset. It notices a frozen node up to 4 s later | While a node is unresponsive, the timeout is 8.2 s. None of 32 lost |

The tester expected the first fault to need 10% on nodes with a ping interval of 4 s. It needed 6% there too.

The rest of the first find is a [known issue](../../docs/known-issues.md). So is this: after a rolling upgrade, 1 of 22 players with the
new SDK had a standby, because their last `welcome` preceded the new protocol version.

## Attempts that broke nothing

Random faults covered about 4,500 questions. The check of each required the fastest player to win, no refusal, no repeated entry, and one digest for
the host and all players. No question took over 19 s, and no player dialed more than 12 times during one.

| Promise | Attempt |
|---|---|
| One working connection suffices | A stall or reset of the main connection or the standby, from 2.5 s before the opening until 0.9 s after it. Then a second fault of the other connection, or a reload. Also handoffs of 900 ms each way, second tabs and `online` events |
| A failure delays a ruling, but cannot make it wrong | Kills, freezes, SIGTERM, drains and pauses of 200 ms to 5 s, of the primary's, main connection's and standby's node. Stalls and resets of one node's, two nodes' and all connections, also with a slower recovery of the winner's. Most were repeated with a fault of the player on top |
| The same in other set-ups | Buzzer mode, one room in the cluster, the SDK of 0.4.0, one node of 0.4.0, a rolling upgrade, a balancer that picks a random node, and `client.offer_standby=false`. Faults of one player also ran on five nodes |
| No answer inside the window is late | Outages and reloads of 14 s in a window of 25 s |
| A token's expiry loses nothing | Expiries just before and after the opening, with a stalled or reset main connection |
| An answer counts once | Different answers on both connections: one bound, and the other got `conflicting_retry` |
| An understated time is flagged | 36 combinations of a hedge, a promotion and a closed main connection, with either link slow, and with both on one node. All were flagged, and none verified |
| A ban or removal ends the session | A promotion and an answer that were in flight at the time. Both connections got 4001 |
| No player holds a room beyond 19.4 s after the cutoff | A new standby every 700 ms beside a silent main connection, and repeated promotions |
| A standby reveals no withheld ruling | A hedged, a promoted and a new standby, and a close by the host. The ruling came at the window's end. `progress` came only after the cutoff |
| A close ranks the accepted answers once | Closes around the answers' arrival, on three nodes at once, and around a kill or freeze of the primary. Receipts matched the ranking, all replicas agreed, and no such winner was verified |
| Clients do not redial in a storm | 120 players through a kill, a restart and a freeze. Behind a random balancer, dials stopped once each had a standby. On full nodes they peaked at 222 in 8 s, and fell to 61 within 16 s |
| The manual predicts the wait | A vanished player cost 2.3 to 2.5 s, or 3.0 s on a 900 ms link. On fast links, `remaining_ms` was within 200 ms, except in the cases below |

Four reports were faults of the tester's script: a press that was left over from the previous question, and three second tabs that were still connecting.

## Costs that remain by design

- In a cluster's only room, two players who vanish together cost 18 s, and two who are reset 16 s.
- If one of two players vanishes and the other then closes the page, the `unconfirmed` ruling takes 44 s.
- If one closes the page and the other's script then stops, the ruling takes 7.8 s, not the manual's 2.2 s. This was seen once, and not traced.
- A freeze of one node of three left 119 of 120 players without a standby for 30 to 50 s.
- A hedged win is usually flagged `unexplained_delay` if the race is close.

## Not tried

Real browsers, proxies and TLS, the Java clients, partitions between nodes, and bursts of many answers.

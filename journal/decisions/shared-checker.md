# One checker, and tests that charge real connection costs

## Problem

Release 0.1.0 passed its simulation and its random faults, yet a rolling restart gave wins to the wrong players. The tests
hid that in four ways. A connection cost two round trips, and control frames none. No test stopped a node gracefully or
stalled a proxy. The simulation exempted four kinds of outage, using the core's own timeouts. And the load generator
counted every reconnection as link delay.

## Decisions

- The simulation records the load generator's history, and one checker judges both. `Check` keeps what needs the commit
  index or the evidence. Two independent Java checkers had drifted apart; the JavaScript one stays independent.
- A proxy fault is simulated inside `DelayedConnection`. A real proxy would double the sockets and the system calls.
- Partitions use one proxy for each node, which identifies the caller by its loopback source address. One for each pair
  needed 19,800 descriptors at 100 nodes before the first connection. The peak is now 1,555 at 24 nodes and 2,913 at 48.
  Proxying only the likely targets was rejected, because a drain or a rebuild changes them.
- Mutations are text replacements that a test compiles, so one that no longer applies fails the build.

## Results

| Run | Failed | Eligible answers lost |
|---|---|---|
| Timing model of 0.1.0, without stops, drains and overload | 193 of 2,000 seeds | 1,355, beside 99,343 sent |
| The same, `routine_faults.json` | 129 wrong winners in 700 rulings | 2,709 |
| First version of the single clock, `routine_faults.json` | None | 0 |
| The same, with probes charged | 156 of 6,000 seeds | In 27 seeds |
| At 5609745 | 103 of 100,000 seeds | 16 of 4.5 million |
| At f81ce27 | 19 of 100,000 seeds | 19 of 4.5 million |

In 200 random faults under load (seeds 1 to 3 at 5da0b78, 4 and 5 at 829c133) no eligible answer was lost. The first three
runs failed because a follower returned a deleted room's ruling after 44% of the deletions. An earlier run found a deadlock
on a restart from a snapshot. The machine was heavily loaded, and the p99 ruling wait was 26 to 53 s.

Most of the 27 seeds were a 900 ms player whose first new connection hung. Seeds with a loss, of 6,000:

| Option | Seeds |
|---|---|
| One handshake at a time; a probe after each failure; 7 s reconnect allowance | 27 |
| A probe only from the third failure | 21 |
| A second handshake after 1 s | 13 |
| Both (chosen) | 5 |
| Both, without closing the other handshakes when one opens | 9 |
| Only a 15 s allowance | 3 |
| Only a 30 s allowance | 4 |

A longer allowance would make every room wait that long for a closed tab.

## What still fails at f81ce27

| Seeds | Cause |
|---|---|
| 10 | A player reloads, and a restarted node becomes the primary. It withholds the prompt |
| 7 | Several faults hit the successive connections of a player on an 800 to 900 ms link |
| 1 | A player loses a connection silently, and the next endpoint is cut off from the primary |
| 1 | A page script on a jittery link wins unflagged by 100.8 ms |

Not judged: 65 reloads during a full restart, 269 sessions replaced by an earlier session's delayed join, and 258 answers
in 287 rulings that reported the wall-time limit. A partial proxy stall that hits one player of a node is not injected,
because no server can tell it from that player's outage.

## Wrong guesses

- The first checks counted a close after a silent loss as visible to the server, owed an excluded player the prompt
  during a failover, and took a cheater's delayed pongs for the effect of a pause.
- Flagging answers when an inherited age is uncertain removed the overstated times, but flagged honest answers after a
  single crash in 57 of 100,000 seeds. Starting a new primary from the logged clock readings replaced it.

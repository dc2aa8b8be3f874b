# Status during failures

**Problem.** With two of three nodes dead, the status was the cached map: a dead node was `up`, and "rounds continue". A frozen
control leader caused no warning for 16 s, because its successor waits 10 heartbeats before it marks anyone down.

Faster heartbeats would cost idle CPU on every node, and a shorter timeout would move replicas after brief pauses. Instead a
status request probes each node whose heartbeat is late, for 1 s. A healthy cluster sends nothing more. Without a control
leader, the answering node probes by itself, and asks any new leader that the replies reveal.

| Fault; three nodes on loopback, one run | First warning | Reply time |
|---|---|---|
| Two nodes killed | 0.2 s | 0.07 s |
| A follower of the control group frozen | 2.3 s | Up to 1.0 s |
| The control leader frozen | 3.4 s | Up to 3.4 s |

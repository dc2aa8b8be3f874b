# Verdicts on the known bugs of overload

[The order of work in an overload](order-of-work-in-an-overload.md) has the runs. All were on one machine, so none shows the behavior of 250,000 players on separate machines.

| Bug | Verdict | Evidence |
|---|---|---|
| An undersized cluster collapses, although the manual says that a lack of CPU only delays and flags | **Open in part** | With a lack of CPU alone, 20,000 TLS players on one core finished every round, with no time limit or lost answer and waits of up to 48 s. A saturated network still sustains a storm of dials: `bench/reconnect-storm --tls --kill-zone --nodes 6 --trigger-percent 25 --packets-per-second 32000` exits with 1. It needs root and real time, so CI has no test of it |
| A killed zone delays rulings by 51 s, and by 13 s three rounds later | **Fixed on one machine; not measured at full size** | With 30,000 players on 4 cores, the fault's round waits 11 s and the next 3 to 4 s. While other jobs took those cores, it was 17 and 21 s, and once 11 s in the next round. `StandbyPermitTest`, `LoadBalancingTest`. The 11 s are the timeout of a vanished player, not a queue |
| A player without a standby is awaited for 11 s, and a frozen node leaves most players without one for 30 to 50 s | **The gap is fixed, except behind a proxy. The 11 s are open** | After a freeze, 24,000 players had their standbys after 18 s instead of 55 s. Scenarios `standby-lost.txt` and `standby-permit-frozen-node.txt`. Where nodes share a host name, the 30 s stay, because new standbys [once filled a proxy](standby-clients.md#standbys-filled-a-proxy) and cost a win. A player with one silent connection may be in an outage of 3 s and then need 8.2 s to rejoin |
| After a restart of all nodes, rooms wait 18 s | **Open** | With 30,000 TLS players on 4 cores, all were back about 25 s after the kill, on saturated, cold nodes. Rooms with a departed player waited 46 s. It needs real processes and tens of thousands of players, so CI has no test of it |
| The load generator caps round trips at 220 ms at first | **Fixed earlier** | The cap [ends with the first welcome](generated-departures.md). Checked by reading; `slow_link_failover` was not run again |

## Suspected losses at full size

The histories of those runs were not kept, so these are explanations and not traces.

| Report | Finding |
|---|---|
| One ranked answer never got a reply, after 44 connections | Both clients resend until a reply, and a node replies at any later time. `DeliveryChecker.hadTimeToRejoin` reports exactly this for a player who was kept out for a whole later question and then left. That is a true report of the collapse, so the check stays. No run here repeated it |
| A player with a receipt never got the ruling | The same, or a released seat, whose case now passes |
| 13 eligible answers were refused | All were on [one starved generator](reconnect-storms.md#measurements) with 2% of the players, which is the known stall that is too small for an alarm. No run here refused one, also when generators lagged by 2.5 s or stopped for 7 s |
| `epoll_ctl` errors | Netty fails to poll a socket again after the peer's FIN. `PlayerChannel` already closes it without an error, and no run here logged one |

# Timeouts that a failover forgot, and a dead machine that held closed pages

**Found by** model testers on real processes.

**A ruling after a failover had `missing_count: 0`**, although the question had stopped awaiting a player. The primary kept those players only in memory, and by their seats. So the release of a seat
lost them too, a close by the host omitted them, and an `unconfirmed` ruling could become `players_away` with a verified winner.
`MissingPlayers` now logs each timeout with `MarkTimeout`, a record of protocol version 6, and a snapshot keeps it in the `Participant`. It costs one small record for each timeout.

**Every closed page was awaited for 8.2 s more while any machine was unresponsive**, because a proxy might pass the reload to it. That now applies only for 20 s,
in which a load balancer's health checks exclude the machine.

**Tests.** `PresumedFaultTest`.

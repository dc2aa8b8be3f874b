# Four failures in one run of the fault tests

Each test had passed before. A model that wrote none of the changes checked the three changed tests.

| Failure | Cause | Change |
|---|---|---|
| A node with an empty disk exited, so `recover` never reached it | It learned its cluster ID, and replaced its log's owner file, while another thread listed that directory. The temporary file was read as a segment | The log skips temporary files. `SegmentedLogStorageTest` opens it during such a write |
| A browser had one main connection after its node froze, not two | The ruling can arrive on the standby before the page promotes it | Two assertions await the promotion |
| A slower player won behind HAProxy | The test stalled all open connections, and raced the standby's join. With the standby joined, the player lost in 2 of 2 runs: the stated limit for a stall of both connections | The test's page has no standby, and still has to reconnect in time. No browser test yet stalls only the main connection behind a load balancer |
| After the loss of two of three nodes, one of nine rulings got `data_may_be_lost` | By inference, the survivor had not yet learned of that commit. Release 0.4.0 uses the same commit index. Four runs on each release did not repeat it | `RecoverCommandIT` has the same steps and limits, after the survivor has served each ruling |

Sending the commit index at once, not with the next heartbeat, would narrow the last window but not close it. It was not tried.

In the next run, `StoppedUpgradeIT` hung for 5 minutes while release 0.2.0 ran, which is the time for which a seat is kept. A later experiment with the two releases found how.
A seat that 0.1.0 still holds keeps a question of 0.2.0 open: 30 of 30 were unruled after 40 s. A stop right after the leaves kept none of 30 seats, so the first guess, an uncommitted leave, was not confirmed.
But 0.1.0 loses a leave during a change of its primary: a pause of one of three nodes for 2.5 s kept 10 of 30 seats. Waiting cannot release those, so the test now joins and leaves again until the seat is free.

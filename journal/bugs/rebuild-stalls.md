# Rebuilds stalled behind stopped shards and control leader changes

**Stopped shards.** One node of four was down and another had rebooted, which stopped two shards. Their nodes were a live majority, so
they started moves, which filled each node's limit of two and never completed. A third shard stayed at two replicas.
The planner now uses the heartbeats: a group whose hosts have all reported, and none as leader, starts no move, and its move does not count.
Requiring a reported leader instead would lift the limit after each control election, until the heartbeats arrive.
Cost: a stopped group that resumes its move can exceed a node's limit until that move ends.

**Leader changes.** The first rebuild moved the control group's leadership, and the new leader measured `cluster.rebuild_delay_ms` again.

| Option (only the last was built) | Verdict |
|---|---|
| A `lost` flag in the map | Does not cover a change of leader within the delay |
| The wall time of the failure in the map | A clock step, or an outage of the control group, would count as downtime |
| Every node measures how long its confirmed map has shown a member as down | No format change. A leader that has just restarted measures from its start, which only delays the rebuild |

With a delay of 30 s on four real nodes, every shard was healthy 33.5 s after the node was marked down, in one run.

**Tests.** `RebuildProgressTest`.

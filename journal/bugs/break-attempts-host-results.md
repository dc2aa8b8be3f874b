# Attempts to break the fixes of payouts, reads, erasure and audits

A model tester that wrote none of these fixes tried variations on real processes, once each unless stated. It found two bugs.

| Fix | Run | Result at that time |
|---|---|---|
| [Stale map](lists-from-a-stale-map.md) | Lists, status and `backup` at a control leader that was paused while the cluster grew | The lists were right. **Bug:** status was stale, and `backup` exited 0 with 3 of 4 shards, in 2 of 2 runs. It was complete when the node had resumed 5 s earlier |
| [Deleted rooms](writes-to-deleted-rooms.md), [repeated erasure](repeated-erasure.md) | 11 writes and a join after a deletion; retries after a player's erasure; a search of all files | No trace of the deleted room or of a repeated erasure. **Bug:** a repeated opening or a refused disqualification logged an erased player's ID again, with the gauge at 0, in 2 of 2 runs. Another erasure removed it |
| [Example's rooms](example-show-rooms.md) | 12 kills of the backend; a restore with a paid, an empty, a lost and a half-played room | No payout was missing or repeated |
| [Example's failures](example-room-failure.md) | A moderator's void, close, erasure, ban and opening | No wrong payout. After an early ban of an invited player, the room was still waiting 20 s later. An opening with a planned number failed the room until it was closed |
| [Restored keys](restored-idempotency-keys.md) | Keys of live, closed, deleted and lost rooms, at three nodes at once | Held |
| [Other file](restore-of-other-file.md) | A newer file before and after the restore; a truncated file; a renamed copy | Held |
| [Backup during an upgrade](backup-without-checkpoints.md) | 225 rooms with concurrent voids, closes and deletions | State and feed agreed |
| [Late winner during an upgrade](late-winner-during-upgrade.md) | A late answer with all nodes at 0.2.0, and a disqualification after the upgrade | Inconclusive: none was listed, and whether 0.2.0 had stored the answer was not checked |
| [Late-winner counter](late-winner-metric.md) | Repeated and early disqualifications, a void, an erasure | It matched the outcome |
| [Superseded certificates](superseded-certificate.md) | Six certificates across judgements, an erasure and the close, in two orders | Held |
| [Altered fields](altered-ruling-fields.md) | 565 changes to a ruling | All were refused |
| [Long numbers](prompt-with-long-number.md) | 15 extreme prompts | Java and JavaScript verified all |
| [Proxy fallback](proxy-upgrade-fallback.md) | 42 requests with `Upgrade` to a paused or killed node | All got 503 |
| [Leaderless follower](leaderless-follower.md) | Six stalls or refusals of one node's connections to another | Every node reported a risk |
| [Repeated events](repeated-events.md) | A stall across 12 judged questions | No prompt, receipt or ruling repeated |

A second model tester ran the following at 464d5c04, once each, and found no bug. The "fault run" is described with
[the attempts on data loss](break-attempts-data-loss.md).

| Fix | Run | Result |
|---|---|---|
| [Read quorum](read-quorum-during-move.md) | The partition during a drain of the leader, in place of a follower | All 30 reads at the old leader got 503 |
| [Snapshot download](snapshot-download.md) | Nine disk errors or kills; see [the attempts on data loss](break-attempts-data-loss.md). No copy was cancelled by an election | Held |
| [Second restore](second-restore.md) | One file restored twice, and then a backup of the first restored cluster | No shard ID was reused. Rulings of both lost clusters got 410. No feed consumer ran |
| [Refused erasure](refused-erasure.md) | In the fault run, 1,091 erasures raced an opening that listed the player, who had no seat | The player stayed listed after each of 955 refusals, and after none of 136 successes |
| [Write after a refusal](write-after-refusal.md) | In the fault run, refused erasures and out-of-order openings were repeated with their keys once they could succeed | All were refused again |
| [Repeated writes](repeated-writes.md) | In the fault run, 2,843 repetitions of a random earlier ban, unban, invitation, removal, erasure or announcement, with its key | Each got its first status, and changed neither player list nor media |
| [Skipped ruling](skipped-ruling.md) | Six rulings and a kill of the primary while the winner was offline | The winner got all six |
| [Repeated opening](repeated-opening-logs-erased-player.md) | After an erasure and a kill of all nodes: equal bodies with and without a key, and a different body, at each node | 200, 200 and 409. A search of the data directories did not find the ID |
| [Backup from a stale map](backup-from-a-stale-map.md) | `backup` with the paused control leader as its first URL, after two nodes were added; of a restored cluster; after `recover` | The first two restored all 24 rulings, 8 of the new shard. The third saved 3 of 3 shards. Whether the first had met a stale status was not checked |

**Only read**, by the first tester and without a finding: [feed overloads](feed-map-overloads.md) and
[the example's late answers](example-late-answers.md).

**Not reached:** [page texts](untrue-page-texts.md) and [unread results](unread-results.md).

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

**Only read**, without a finding: [feed overloads](feed-map-overloads.md), [read quorum](read-quorum-during-move.md) and
[the example's late answers](example-late-answers.md).

**Not reached:** [snapshot download](snapshot-download.md), [page texts](untrue-page-texts.md), [second restore](second-restore.md),
[refused erasure](refused-erasure.md), [write after a refusal](write-after-refusal.md), [repeated writes](repeated-writes.md),
[unread results](unread-results.md) and [skipped ruling](skipped-ruling.md).

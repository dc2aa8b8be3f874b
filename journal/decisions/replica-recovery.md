# A replica that returns with an old or empty disk

## Problem

Raft assumes that a disk never forgets. If A and B commit a ruling, A is down and B returns empty, then B and C elect a
leader without it. The starting rule was: collect reports from enough members, adopt the highest term with the vote
spent, and support no candidate behind the best report. Working through it gave these counterexamples.

| Counterexample | Change in `RecoveryRule` |
|---|---|
| A leader counts B's acknowledgement of an entry that is not yet on its own disk, and B then loses its disk | Reports include entries that are only in memory |
| The best report then loses that tail in a crash, so no candidate is ever good enough | Rounds repeat, and a later complete round may lower the required position, as another restart would |
| A leader that was removing itself has the best log but cannot be elected | The required position is the best among the members |
| Members went from ABC to ADE. B and C return with old disks and A with an empty one, and all three agree on ABC | Initial members that no reported log has seen must report too. Each replica remembers its past members, so that a merely outdated list does not make it wait for removed nodes |
| With 5 members, 3 reports can miss a leader that still holds the old process's acknowledgement | A leader that any reporter hears must report |
| With 5 members, 3 reports can miss a candidate that still holds the old process's vote | A round without every member counts only 4 election timeouts after the start |
| With 5 members, two lost disks and one silent member, 3 reports can all lack a committed entry. The first version missed this | While a second member is recovering, every member must report |
| An empty disk looks like a new group | A group forms only if all its members are empty and were started with the same set |
| An empty replica's initial members have all been replaced | It also asks any node that sends it a Raft message |

The wait of 4 election timeouts is the rule's only use of time, and applies only to 5 members with one silent. A
candidate or leader that is paused between reading a response and counting it could outlast it. Closing that gap needs
incarnation numbers inside Raft's own messages.

## Enforcing it

The prototype set the library's election priority to 0. Filtering messages is simpler, and also covers candidacy: a
replica whose own pre-votes are refused on their way out never becomes a candidate. While it collects reports, a replica
refuses appends too, or it could acknowledge a deposed leader in a term that it had already left.

Serving reads waits for one successful ReadIndex, rather than for the best reported index, which may never commit.

## Evidence

With the rule weakened to accept one other report, 4 of the 6 cases of `ReplicaRecoveryTest` fail, including both in
which only A and B hold the ruling. `RandomReplicaFaultsTest` runs 60 restarts, disk rollbacks and member replacements
each on 3 and on 5 members, during appends and snapshots.

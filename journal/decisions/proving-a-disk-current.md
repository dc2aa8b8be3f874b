# Two intact replicas should serve

## Problem

With one zone down, a reboot or a new container on an intact disk stopped 3 of 9 shards. The only proof of a current disk was a
[watermark in shared memory](../bugs/restart-with-one-replica-down.md), and the only way out was `recover`, which ends the open games.
An old or empty disk must still never vote.

## A planned stop

| Option | Result |
|---|---|
| Copy the watermark to the disk at the stop, and let any quorum confirm it | Wrong. B stops, and its disk is copied. B starts, A confirms it while C is cut off, and they publish a ruling. A fails, B starts from the copy, and C has seen no other start |
| The same, with one named witness | Still wrong while the watermark stays in shared memory too, because A can confirm that one |
| A random token that B sends to its peers | Needs a new message, and has the first option's fault |
| Move the watermark to the disk, and name the witnesses | Chosen |

`ShutdownToken` holds the watermark's incarnations, its term and position, and the witnesses. Peers already remember which start of B came before its
latest, so a witness confirms only the first start after the stop. No message is new, and a peer of 0.4.0 can be a witness.

A token is written only if the members that report at the stop are just enough for a quorum. If all report, the ordinary start suffices
after a reboot, and the watermark in shared memory covers a process restart whichever member then fails.

**Limit.** B stops while all run, A fails, and then B's machine reboots. C cannot tell that from a history in which it was cut off while B ran with A,
and B then returned with a copy. By symmetry A cannot either, so a token could favor only one of them, at the cost of the other's process restarts.
The same holds if B and C stop together: each is the other's only witness.

**Cost.** A stop takes up to 2 s longer while a member is silent, and then one synced file for each replica.

## Everything else: `confirm-disk`

The operator's statement takes the place of a proof until the node stops. The replica then needs only a quorum, as in plain Raft. No log, term or
membership changes, so no game ends.

The node refuses if any of its waiting replicas is provably old, because they share the disk:

- it is behind its machine's watermark, or has not caught up since it was;
- a running peer has seen it in a later term, or has its acknowledgement of a later index in the same term;
- a recovery has discarded its entries.

An empty replica is never confirmed. A leader's own entries are no evidence, because it sends them before it stores them. None of this finds a copy
that lacks only what the missing node saw, which is why the command needs `--accept-data-loss`.

**A node that is only cut off** has not seen the confirmed start, and would still confirm the proof of the start before it. A model tester lost 6 of 6 rulings that
way: the token's witness was paused during a truthful `confirm-disk`, and later accepted a copy. Now the command refuses while the witnesses of an unspent token are silent,
unless `--stopped` names one, and a confirmed replica repeats its report request until every member has seen its start. A witness's lease would have to outlast a
reboot, and the command would have to wait that long. What remains is a former machine's watermark, which the current disk cannot know of, so the missing node's
process must have ended.

**Wrong first version.** Confirming left the new watermark at term 0 after a reboot, so any older disk would have passed the next restart. It now starts
from the stored state. This was found by reading.

## Tests

`CurrentDiskTest`, `RecoverCommandIT.confirmedDisk*`, and the [simulation](recover-without-guessing.md), which stops nodes, copies their disks
after the stop and restores those copies.

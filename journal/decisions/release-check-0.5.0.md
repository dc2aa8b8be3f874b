# The independent check of release 0.5.0

A model that wrote none of the product's code checked real node processes against the manual. On commit `0b44574f`, it found no lost data,
no wrong result and no leak. Earlier commits had one serious fault, in restores, which is fixed. Three lesser faults are [known issues](../../docs/known-issues.md).

## The promises

| Source | Promise |
|---|---|
| [Guarantees](../../docs/guarantees.md) | P1 to P7: a visible ruling is durable and identical everywhere, and ordered by reaction time. Each answer counts once, or is refused with a reason. Faults, slow links and pauses cost only time |
| [Shows](../../docs/shows.md) | Each room gets a question once. The ranking equals a full sort, with one entry for each ID. `survivors_of` admits the right players |
| Shows, [keys](../../docs/keys.md) | Before a release, players, spectators, read-only keys, standings and the feed learn no rank and no correct choice |
| [Quiz](../../docs/quiz.md) | Grades follow the folding rules. Winners and standings follow every earlier judgement. An erasure changes no points |
| [Audience](../../docs/audience.md) | One device gets a name, and nobody inherits an erased player's points. A reveal has the true counts |
| [Protocol](../../docs/protocol.md) | Frames, digests and certificates agree with the ruling. The feed has each event once, at a fixed position. Erased measurements are gone |
| [Failures](../../docs/failures.md) | A restore returns the same bytes for all that preceded the backup. After a restore or `recover`, a lost ruling gets 410 or 503, and never another result |
| [Continuous backup](../../docs/continuous-backup.md) | Each event that counts as archived can be restored |

## Method

All runs shared one 32-core machine with other work, at load averages of 17 to 164. Only `tools/promise-check` is in the repository.

| Harness | Load | Faults |
|---|---|---|
| `tools/promise-check`, also with `--quiz` | 70 players, or the quiz's games, on 4 nodes | Those of its `--help` |
| An older history checker | 85 players on 3 nodes, in rooms that are closed and deleted | Overlapping ones |
| A new harness | About 170 clients on the browser SDK, on 6 nodes in 3 zones. They play scored rooms, bulk openings, a room with a join code, two shows of rooms and a huge game | Zones are killed, paused, cut off and stopped, and all nodes are killed. A drain meets a stall of main connections, or a kill |
| Ten scripted trials | Up to 2,000 players on 3 nodes | Kills, restarts and damaged archives |

The new harness records every frame of a question and every request. It sorts the answers that players sent, with frequent ties, and recomputes each digest, winner and standing.
Hosts withhold, regrade, disqualify, void, close and erase. Clients reload while a ruling is withheld, and a read-only key polls the routes of each question.

It also kills, pauses or isolates the primary of a show's root or room. That happens up to 220 ms after the last answer, or up to 90 ms after an opening, a judgement or a release.
Each hop between nodes takes 8 or 20 ms, which lengthens the steps from the seal to the delivery. The harness does not observe which step a fault hits.

A run ends in one of two ways. It restores the continuous archive and the file backups that were taken during play, and then judges and releases there.
Or one of 5 nodes is cut off, two others are lost, and `recover` runs.

**Can the checks fail?** One passing record was corrupted in 51 ways, one for each main check, and each corruption failed its check.
Of the scripted trials, only that of the restore was seen to fail on a real fault.

## Counts on `0b44574f`

| Run | Seed | Faults | Rulings | Violations |
|---|---|---:|---:|---|
| New harness, three restores | 4313 | 16 | 346 | None, after the [correction](#false-alarms) of its model |
| New harness, mostly faults of shows, two restores | 4316 | 21 | 370 | None |
| New harness, `recover` | 4313 | 3 | 47 | None |
| Promise check | 4313 | 12 | 430 | None; 49 checks passed, 1 had nothing to examine |
| Promise check, pauses only | 4314 | 14 | 212 during a pause | None; 47 passed, 3 had nothing to examine |
| Promise check, `--quiz` | 4315 | 5 | 197 | None |
| History checker | 4313 | 7 | 300 | None |

The first two runs had 285 rulings of shows, 516 withheld rulings, 434 judgements, 1,102 reloads and 5,684 answers on standbys.
They compared 10,058 ranks, 76,884 frames with their release times, and 2,503 archived events with a restored feed.

All ten trials passed. They cover 8,000 random texts against a second model of folding, nine ways to reuse an erased name, and concurrent judges during a failover.
Others cover a restore of a restore, six kinds of damage to an archive, a postponed handover, and 2,000 players whose rulings wait for their standings.

The product's last change, `8f621684`, bounds a postponed handover. Its author then ran the same checker's script on it, with seed 9071: the trials, the promise check, the new harness
with restores and `recover`, and the history checker. None failed; two promises had nothing to examine.

## Finds

| Symptom | Cause | Status |
|---|---|---|
| After a restore, a withheld ruling could never be released, and its room never closed. A judgement sent its winner to the feed | A shard's pages are imported in reverse order, so the list of withheld rulings preceded their bodies. That needs over 256 KB in a shard, which the first run lacked | Fixed in `5c4abf3f`. Every later run pads each shard to several pages |
| After `recover`, 40 players got a second ruling of one question, which was void | The show's root had lost the question, so its rooms voided their seals | Fixed in `4a2b424c` |
| That void publishes the correct choices and each room's own winner | The same, also after a restore | Known issue |
| A restored show's standings get 410, although only its last questions are incomplete | A file backup saves each shard at another moment | Known issue. Voiding its questions, newest first, restored the standings in every run that tried it |
| After `recover`, a ranked player got the ruling again as `unranked` | The room had lost its ranks | Known issue |

## False alarms

| Failure | Cause | Change |
|---|---|---|
| The first promise check, seed 4301 with 200 players, failed four checks. It lacked 108 honest answers, in `unconfirmed` and `players_away` rulings | At a load average of 130, the checker's own thread lagged by 2 to 4 s for minutes. Each of those questions overlapped such a period | Later runs have 70 players. That run is inconclusive |
| Twice, a ranked answer counted as lost | The SDK reported about 20 ms less than the plan, as it does if the checker is preempted within an animation frame. An injected stall reproduced that | The simulated browser returns the frame's time |
| F3 failed for a flag 1.2 s after a welcome | The manual allows that flag for 3 s, and the check allowed it for one round trip | The check follows the manual. A second reader accepted both changes |
| The new harness expected a void to readmit players who were already eliminated | Its model was wrong: a void eliminates nobody, and readmits nobody | The same record passes the corrected model |
| It also rejected erased reasons and late winners, the event of a void while open, and a tie of one ID in two rooms | Its model lacked those rules. The manual does not say which of one ID's equal answers counts | Corrected before the last runs |

## Changed tests

| Change | Verdict |
|---|---|
| `RestoreHistory` expects an erased event's actor and time | As strict |
| `ReconnectStormTest` expects no pings from a cut-off gateway | As strict |
| `Contender` took a departed player's answer as accepted if a judgement named them | Weaker, because that judgement was under test. It now reads the answer through the host API |
| `LoadBalancingTest` lost its upper bound on a refill | Weaker: an unpaced refill passed. It has a bound again |
| Longer timeouts in the host clients' tests, a longer load in `AuthorityRotationIT`, and a measured write time in `DisputeEvidenceIT` | As strict |
| The simulation ends a proxy's outage only at a welcome on an open connection | A longer exemption, but only after a stall beyond `max_link_delay_ms`, as for a link |

## Not checked

- Separate machines, power loss, full or slow disks, S3, real browsers, the Java clients and upgrades.
- Scopes, namespaces, revocation, messages to players, media, and 5 replicas.
- Faults with more than about 300 players. One run with 1,256 clients had right rankings and standings, but stalled the harness for 8 s, and four of its 61 questions ended at the time limit.
- Delay estimates after a pause, beyond 2 samples and 45 usual round trips.
- Shows that share rooms, rooms that ask their own questions between those of a show, and the removal of erased bytes from disks.
- The cutoff frame of a standby, which changed in `57212082`, against a modified client.

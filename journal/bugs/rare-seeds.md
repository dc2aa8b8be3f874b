# The last failing seeds of the simulation

## Problem

Three or four of 100,000 seeds lost an eligible answer ([reconnect-wait.md](../decisions/reconnect-wait.md)). A range takes 10 minutes on 6
cores, so a variant of the simulation found the rarer kinds: always overlapping faults, at most 8 s apart, 73% of links at 800 to
900 ms, and rooms of up to 7. It failed about 7 times as often. Below, its seeds are those from 30,000,000 to 36,199,999.
`experiments/simulation-stress.patch` has it.

## Causes in the product

| Seeds | Cause | Change |
|---|---|---|
| 783, 9177929, 9185578 | After a silent node fault, the allowance has no slack on a 900 ms link. One more ping, a stalled attempt or the player's own reconnect made the join 0.1 to 3.6 s late | The wait goes on, for at most 4.6 s, while the primary's node has a handshake from before its end, or one that has just been aborted |
| 9007062, 9147376 | A client that did not recognize its reload dialed a failed node alone for 4 s | Only a join that is known to be the first does that |
| 30002416 | A primary was cut off while its Raft thread was paused. It never stepped down, and its gateway went on pinging | Without responsive followers it proposes a record, and drops its streams if that stalls |
| 30005551, 30014240 | Two or three connections of a small node stalled, and the first expired before the others were overdue | A gateway of up to 24 connections first hears, or times out, every other one |
| 30006511 | A node counted as hearing clients during a total stall, probably because its remaining connections were away | Those no longer count |
| 31056320 | A gateway found a primary after the deadline, sent its cutoff ping, and at once reported the connection as responsive and expired | The confirmation counts from that ping |
| 35007202 | A stall ended just after a ping became overdue. That was neither an unanswered ping nor a disturbance, so the answer was refused | A silence that ends before its comparison leaves the path in doubt |
| 36066503 | The first version of that change also counted a silence from before the prompt | Fixed |
| 9070445 | A cutoff echo won unflagged, because one round trip was 50 ms below the usual 860 ms | The hold allows an eighth of the round trip |
| 22001031, 22082413 | Spikes hit every sample of a connection's first 2.5 s, so 230 or 300 ms became usual on an 80 ms link | After a join that was three times faster, that takes 5 s |
| 24060109 | A snapshot installation discarded the relations to other clocks, on the only replica that had not restarted | They are kept |

Most changes move every seed, so the first seven rows and 9070445 were not confirmed by a replay. Each change has a test of its
own; those for 30006511 (`roomWaitsWhileEveryRemainingConnectionIsAway`) and 36066503 (`silenceThatEndedBeforeThePromptIsNoDisturbance`) came later. The first five rows and the hold were measured only together: over 5,000 seeds, the
mean question took 4,796 ms instead of 4,761 near a fault, and 2,793 instead of 2,782 otherwise, counting at most 30 s for each.

Considered and not built:

- Two allowances after every node fault. That covers the first row, but each departed player would cost 16.4 s.
- Discarding a gateway's stale batches after a pause. It covers only seed 783, and could stop an overloaded gateway's pings.
- A gateway that leaves a primary whenever no other replica answers it. Slow followers would then disconnect every player.

The rule for handshakes has two limits. It is anonymous, so on a busy node another client's handshake can lengthen the wait; that
was not measured on real machines. Behind a proxy that ends TLS, a node sees only a handshake's last round trip.

## Causes in the checks

| Seeds | Error | Change |
|---|---|---|
| 9050033 | The delay check missed the join of an attempt that the client had abandoned | It uses the joins that a replica read, and now also covers stalled links |
| 30011008 | A proxy's stall that counts as link delay ended at once, while the link's own outage lasts until the service can hear the player | Both end alike |
| 34054376 | A player left between a delayed receipt and the ruling, which was still demanded | Such a receipt proves no working path |

A reported disturbance lifts the delay limit, so it needs a cause. That check ran only in questions without faults, and took any
silence on the node within 8 s for a cause. A core that always reports one first failed it at seed 171. A version with
tighter intervals examined only 0.2% of the accepted answers. A cause must now show both in the gateways' reports and in the frames.
About 6% of the answers then have none, and that core fails at seed 0. Half of all answers arrive while a ping is unanswered, which
is a cause by itself. The check's first versions omitted real causes: a lost stream's backoff, backoffs that add up, and a mass
silence whose members were closed.

## Results

| First seed | Seeds | Code | Failed | Of those, lost answers or prompts |
|---|---|---|---|---|
| 20,000,000 | 40,000, stopped | 0917430, before the changes | 0 | 0 |
| 21,000,000 | 40,000 | About 1b20bb6 | 0 | 0 |
| 22,000,000 | 100,000 | 107f628 | 5: two early spikes, three omitted causes | 0 |
| 24,000,000 | 100,000 | 52164fd | 1: the snapshot installation | 0 |
| 25,000,000 | 100,000 | 76022ab with the change of 215f8d6 | **0** | 0 |
| 26,000,000 | 30,000 | 7f9a974 | 1: a skipped ruling frame | 0 |
| 27,000,000 | 100,000 | beca0a8 | 1: a held cutoff frame counted as a working path | 0 |
| 28,000,000 | 100,000 | 511995b | 1: an unflagged win by 105 ms | 0 |
| 29,000,000 | 100,000 | 7aa6cbf, since reverted | 902: all but one from that change | 1 |
| 30,000,000 | 30,000 | 0917430 | 7 | 6 |
| 31,000,000 | 60,000 | About d531106 | 1 | 1 |
| 32,000,000 | 20,000, stopped | With the cutoff ping's change | 0 | 0 |
| 34,000,000 | 100,000 | About 1b20bb6 | 2 | 0 |
| 35,000,000 | 60,000, stopped | About 30e0935 | 1 | 1 |
| 36,000,000 | 200,000 | About 57d34dd | 3 | 0 |
| 70,000,000 | 100,000 | fadc2b2, with 15,094 one-way stalls | 2: [resets as an excuse](resets-excused-a-delay.md) | 0 |
| 71,000,000 | 50,000 | 0b43be6, with 7,448 one-way stalls | 1: [an early display](early-display-after-a-pause.md) | 0 |

Answers that a ruling at the wall-time limit lacks do not count as lost, because it names no winner. The range from 70,000,000 had 190,
in 234 such rulings of 1,577,300.

The ranges from 23,000,000 and 33,000,000 were stopped within a minute, for a fix; the latter had three omitted causes.

## Still open

- 30028655 lost an answer. Two of a node's three connections stalled, and a proxy reset one of them 0.3 s later. The node saw one
  silent connection among responsive ones, which is also how a player's own outage looks.
- 29075684 also loses one, and replays on f066a07. Two of a node's six connections stall for 2.6 s, and the room rules at the ordinary deadline
  of the one on a 900 ms link. The other player had reconnected by then, so the two were probably never silent at the same time.
- 30013781 won unflagged by 112 ms, against a limit of 100, on a new link with 100 ms of jitter. A few samples can always overstate
  a link, so the changes for 9070445 and 22001031 make such wins rarer and do not exclude them.
- 28042132 is of the same kind: a script withheld `displayed` on a new connection, whose few samples were 873 ms or more on a link of 800 to 900.
  Capping the usual round trip by that frame therefore changed nothing. A discount of 3% for the first 10 s (7aa6cbf) fixed the seed, but
  understated steady slow links in 901 of 100,000 others, and flagged honest players. So few samples cannot tell the two links apart.
- 34078964 was accepted with a time 4 ms beyond the tolerance, because a new primary overestimates a question's age by the
  possible drift. [One such margin is gone](drift-counted-twice.md).
- 36025636 and 36047602 had `unverified_round_trip` although one replica had not restarted. It had started 0.5 to 1.4 s before the
  opening, and had not applied it from the log.
- In 26018944, a connection failed while two rulings were delayed between nodes, and the next join replayed only the later one, as
  documented. The check took a delayed prompt for proof of a working path, so the change for 34054376 was too narrow.
  It now covers prompts and cutoff frames, which fixes 27054296; 26018944 was not replayed.
- 501881 passes on 59 commits of its period, and its original failure is not recorded.
- Stress seed 83030395 ran on an uncommitted tree, and cannot be replayed. [Two causes of its symptom](discarded-age-report.md) are known.

## Later ranges

| First seed | Seeds | Code | Variant | Failed |
|---|---|---|---|---|
| 72,000,000 | 100,000 | cd65717a | None | 72060828 ([a discarded age](discarded-age-report.md)), 72082382 |
| 90,000,000 | 35,000, stopped | c88d0081 | One room of up to 4; faults at most 8 s apart | 0 |
| 91,000,000 | 20,000 | c88d0081 | Rooms of up to 7; faults at most 3 s apart | 91009207 |
| 92,000,000 | 30,000 | c88d0081 | One room; only restarts, slow disks and a slow network | 92018309 ([a snapshot](discarded-age-report.md#an-opening-inside-a-snapshot)) |
| 93,000,000 | 25,000 | About 07847ef5 | Rooms of up to 7; faults at most 3 s apart | 0 |
| 95,000,000 | 50,000, stopped | 79a9346f | None | 95048528, and 95053585 just after |
| 96,000,000 | 25,000, stopped | 79a9346f | One room of up to 4; faults at most 8 s apart | 0 |
| 97,000,000 | 10,000, stopped | 79a9346f | Rooms of up to 7; faults at most 3 s apart | 0 |
| 98,000,000 | 6,000 | 4cf0ad34 | Only proxy stalls, 70% of them over 25 s | 1, with every replica stalled as in 91009207 |
| 98,000,000 | 6,000 | 79a9346f | The same | 11 |
| 98,100,000 | 5,000, stopped | About a1a74cb8 | The same | 0 |
| 98,200,000 | 15,000 | About a1a74cb8 | The same, with one room of up to 4 | 0 |
| 99,000,000 | 100,000 | The core of a1a74cb8 | None | 99055868 ([a snapshot](discarded-age-report.md#an-opening-inside-a-snapshot)) |
| 121,000,000 | 75,000, stopped | About 6db34809 | None | 0 |
| 122,000,000 | 100,000 | a0b1609e | None | 0 |

72082382 was an error of the check. A paused gateway wrote one ruling and paused again, and the player left before it wrote the next.
The check took the first frame for proof of a working path. It now treats it like a delayed prompt; with only that change, the seed passes.

In 91009207, all three replicas were cut off from clients. A fourth node heard one player, so the wait ran out for another, who knew only the
replicas' endpoints.

The failures on 79a9346f lost answers or prompts to a new rule, which let waits run after the last client's departure. A close frame that
arrived during a stall counted as one. a1a74cb8 dates a departure at the connection's last answered ping. Only one stall in 20 is long
by default, so the variant with long stalls found this about 50 times as often.

No stuck clock caused a `time_limit` ruling in the 242 that were examined, from the three ranges on c88d0081. Each question was open during one injected
proxy stall of at least 50 s, and was ruled at most 11 s after the last fault. `P5_TIME_LIMIT_HAS_A_CAUSE` now requires such a cause.

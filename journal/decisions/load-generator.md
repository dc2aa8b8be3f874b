# The load generator's own lag

Problem: the generator must play 3,900 players on each core with a p99 lag under 10 ms. A prompt costs a server one
write, but costs the generator a read, two timers and the write of `displayed`.

The first measurements, against Fairbuzz, looked fine in most rounds (2 to 4 ms). That misled: a slow server spreads
the generator's work. The C baseline is the hard case. Every row below is 15,500 players of the fiber burst for 5
rounds on an 8-core AMD EPYC VM, 4 cores for the C server and 4 for the generator; each figure is one run.

| Step | Generator lag p99, ms | Prompt lag p99, ms |
|---|---|---|
| ZGC; `displayed` written when due, and counted in the lag | 31, 40, 39 | 199, 298, 251 |
| Instead, the parallel collector on huge pages | 43, 38, 36 | 225, 201, 217 |
| ZGC; `displayed` written only while reads have no backlog, and **no longer counted** | 11 | 148 |
| G1, collected 0.8 s before each round; loop stalls now counted | 15, 13, 13 | 141 (one run noted) |
| Each event loop pinned to one CPU | 8.8, 10.0, 8.9 | 97, 91, 104 |

- The collector was the first guess, and wrong: with ZGC no collection ran during the rounds. The history showed
  `displayed` 39 ms late at p99, and answers 9 ms.
- The third row is mostly a change of definition. Its real gain is the prompt lag. `displayed` now leaves up to 116 to
  146 ms late at p99, which the report shows as `generator_display_lag_ms`. Pacing the reads instead would have kept
  the old measure low by moving the same wait into `prompt_lag_ms`, where it would look like the server's.
- In longer runs against Fairbuzz the lag rose to 20 to 50 ms from round 5 on. We suspected the first ZGC cycle and did
  not confirm it. G1's pauses of 15 to 19 ms now fall between rounds.
- Unpinned loops stalled for 4 to 13 ms at a time, which looks like two loops sharing a CPU.
- At this density the bound on the generator's read lag for rulings (p99 28 to 92 ms) is as large as the C server's
  service lag. Comparing with that server needs more generator cores than server cores.

The warm-up stub, the ruling prefix cache and the 1 ms timer resolution were not measured by themselves.

## Bounding the read lag

The first bound was the time since the last poll that left no socket unread. Under a lasting backlog there is no such
poll, and it reported 43 s. A datagram that the loop sends to itself now marks a position in the ready list.

## Faults of the checker

- 588 false `lost_ruling`: after a long stall, questions were still opening while the final reads ran. The worker now
  waits while rulings keep arriving, and stops opening questions before it reads.
- 31 false `missing_delivery`: players left by churn while they were still reconnecting.
- A stalled generator makes the server refuse answers as `late`, correctly. The first fix excused those answers and let
  the run pass. Review rejected that, because a server bug could hide behind it. They are now counted apart, and the
  run fails as inconclusive.

## Under overload

We expected a profile to show waste in Java. It showed system calls: 40% of a loop's time in `send`, 13% in epoll and
3% in `recv`, with nothing in Java above the timer heap's 6%. So the changes reorder work more than they save it.

| Change | Effect |
|---|---|
| C2 compiles untaken branches too (`-XX:PerMethodTrapLimit=0`) | With 6,000 players on one loop, generator lag p99 fell from 49 and 31 ms to 5 and 8 ms. The loop uses about 6% more CPU, and the p99 bound on its read lag rose from 32 and 30 ms to 47 and 109 ms |
| Distant timers wait in buckets | The heap's share of the profile went from 6% to about 5% |
| Pongs wait behind reads, and a deferred frame shares the next write | Not measured by itself |
| A late-read prompt's injected delay starts at the kernel's receive time | Not measured by itself. A player in a 900 ms handoff has the least margin, and now absorbs the most lag |

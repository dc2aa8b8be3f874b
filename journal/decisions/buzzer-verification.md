# What a buzzer win is compared with

## Problem

Release 0.2.0 had four faults, each reproduced on real nodes.

- With `trailing_ms: 0`, the cutoff equals the winner's reaction. It served as the runner-up, so the margin was 0, and 120 ms
  of jitter flagged a winner who led by 1.7 s.
- The ranking then held one entry, so a disqualification left no winner.
- A script that answered on the `cutoff` frame stayed within the 50 ms tolerance, and won verified.
- A round trip began at the player's own prompt. With that prompt delayed, a second token showed the question earlier.

## The runner-up

| Option | Result |
|---|---|
| A minimum `trailing_ms` | Not built: it changes the documented ranking, and covers no delay longer than itself |
| Collect for the whole window | Not built: it removes the purpose of buzzer mode |
| **Collect until the leading answer's round trip, at most 1 s past its reaction** | Chosen. That time has already passed when the answer arrives |

`cutoff` frames carry the limit, so clients of 0.2.0 collect as well. An answer that was logged at protocol version 2 gives a
limit equal to the cutoff, which keeps old digests, and stays true if an old primary has already told players to pass. A successor
past the limit wins, but a faster rival may have passed, so it is verified only within the usual tolerance of the limit.

A disqualification after the answer cannot raise the limit, because passes are final. A bot that really presses at 110 ms can
therefore still leave a question without a successor.

## The cutoff frame

Hiding the value does not help: a script can always report `min_reaction_ms`, and the flag depends only on when its answer
arrives. So the frame is held for 100 ms past the closing reaction: 50 ms of tolerance, and 50 ms for jitter and resolution in the
usual round trip. The gateway holds it for each connection, because a hold on the primary would end early for a connection with
a late prompt. With `trailing_ms` below 100, this delays the other players' passes, and so the ruling, by up to 100 ms.

In 4,000 simulation seeds, an echoing client won 1,124 times. It was never verified, and always flagged unless it also delayed
its control pongs.

## The room's first prompt

| Option | Result |
|---|---|
| The question's age when the primary reads the answer | Not built: it charges the commit, the queue of a whole room, and the answer's way to the primary |
| Each gateway reports its first prompt | Not built: a message and a wake-up for each room and gateway, and its bound still contains the return path |
| **The primary states the start of its fan-out on the gateway's clock** | Chosen. Each batch carries a clock reading, and the tightest one bounds the offset, so load loosens nothing |

A room on one gateway uses only the distance between its prompts there. For several gateways, the bound assumes that another
sent at once.

A delayed honest player cannot be told from one with a second token, so every delay counts against `winner_verified`. It
counts toward the flag only if the question took over 200 ms to reach the gateway. Time in the gateway's queue never does. A cheat can
thus win unflagged while prompts are spread, but never verified. The 200 ms were chosen, not tuned.

## Flags of honest winners

These are single runs of `cuvette_250k`, scaled down, with three nodes and a one-core generator on a shared machine.

| Players, server cores | Version | Honest winners | Flagged | Verified |
|---|---|---|---|---|
| 5,000 on 2 | 0.2.0 | 1,173 | 10 (0.85%) | 821 |
| | This change | 1,173 | 10 (0.85%) | 821 |
| 10,000 on 1 | 0.2.0 | 1,222 | 30 (2.5%) | 830 |
| | This change | 1,222 | 8 (0.65%) | 846 |

The new build also has kernel receive timestamps and a faster gateway. The prompt delay can only add flags, so the gain is theirs.
Of the 18 remaining flags, 17 met a 900 ms handoff, and one had 77 ms unexplained in the first round on an 80 ms link.

A handoff of the answer looks exactly like an understated time. A control ping behind each prompt could explain a handoff of the
prompt (16 of the 17), but costs a packet for each player and round. It was not built, because the rate is below 1%.

## Late answers

The state machine appends `late_winner` in the step that stores the answer, so no failover can lose or repeat it. A delay beyond
`max_link_delay_ms` does not exclude the answer, since long stalls are the case to show. A control pong that disproves its time does.

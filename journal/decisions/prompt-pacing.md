# Pacing prompts before a backlog exists

## Problem

The [backpressure rule](backpressure.md) acts on work that is 250 ms old. Most prompts are written before the first answer arrives, so it acts too late.
A prompt takes a fifth of a player's CPU time. An event loop that writes prompts at full speed therefore starts more work than it can finish in time.

## Options

Prompts get a share of the loop's time, after a credit. The method is that of [gateway-costs.md](gateway-costs.md), with TLS and standbys. The share was switched
between the rounds of one run, so each cell has four rounds.

| Players for each core | Share | Service lag p50, ms | p99 | Prompt lag p99, ms | Answers in 300 ms |
|---|---|---|---|---|---|
| 5,000 | 100% | 61 | 78 to 87 | 125 to 143 | 100% |
| | 50% | 40 | 48 to 155 | 169 to 189 | 97% |
| | 33% | 27 | 41 to 44 | 217 to 277 | 89% |
| | 25% | 26 | 39 to 45 | 332 to 340 | 82% |
| 7,800 | 100% | 88 | 116 to 162 | 254 to 281 | 95% |
| | 50% | 75 | 73 to 188 | 265 to 296 | 88% |
| | 33% | 35 | 43 to 108 | 374 to 461 | 73% |
| | 25% | 32 | 50 to 239 | 524 to 1,017 | 60% |
| | 25%, for at most 300 ms | 32 | 43 to 120 | 423 to 463 | 71% |

The CPU time was the same within the noise.

## Decision

The share is 40%, after 20 ms of prompts. A prompt that has waited for 300 ms is no longer held back, because on a slow machine the share would
multiply a lag of seconds. So pacing delays a prompt by at most 180 ms. The credit outlasts a tick, so pacing needs no timer.

Three alternating runs of 4 rounds, at 7,800 players for each core, on a busy host:

| | Service lag p50, ms | p99 | Prompt lag p99, ms | Answers in 300 ms | Burst CPU, µs |
|---|---|---|---|---|---|
| Without pacing | 76, 95, 117 | 123, 152, 184 | 256, 255, 290 | 96, 96, 94% | 83, 88, 98 |
| **40%** | 57, 53, 68 | 125, 127, 141 | 354, 712, 387 | 83, 78, 84% | 91, 97, 91 |

The median lag falls by 40%, and the p99 by 16%. That is less than the halving that a share of 33% had suggested, and that the commit's message states. In the second paced run, the hypervisor
took up to 130 ms of a round.

## Cost

Pacing removes no work, and a round ends later for the last players. It lowers the share of answers in 300 ms, so it does not move the knee.
A small room's prompt waits behind those of a large room on the same shard.

**Fewer verified winners.** We had not measured that. On `cuvette_62k`, with 3,900 players on each event loop, three alternating runs of 3 rounds gave:

| | Honest winners verified | Service lag p99, ms | Prompt lag p99, ms | Ruling wait p99, ms |
|---|---|---|---|---|
| Paced | 34, 42, 39% | 43, 38, 36 | 226, 163, 157 | 1,868, 1,873, 1,873 |
| Not paced | 53, 54, 57% | 38, 39, 37 | 167, 121, 132 | 1,876, 1,870, 1,873 |

So it only costs there. The share now applies from 5,000 players on a loop, the fewest at which it has shown a gain. The runs on separate machines preceded this threshold.
With it, three runs of 4 rounds verified 45, 50 and 48%, against 52, 57 and 60% for 0.4.0. We have not traced the rest of that gap.

# One backpressure rule

## Problem

Release 0.2.0 predicted a round's cost from the time that its prompts took to write, and spread them. On 64 machines that raised
the p99 prompt lag to 700 to 900 ms, against the C server's 150. The gateway also had five backlogs, three buckets and pinned loops.

## Decision

Prompts wait while any unfinished work is over 250 ms old: unread input, an answer without its verdict, a primary's unread packet or
an unwritten frame. A queue's time slice is a quarter of its oldest entry's age, from 1 to 100 ms, so it needs no state.

Two things stay. The bucket for early receipts lets a burst's receipts share the ruling's write. `OverloadDetector` reports lasting kernel
queues to the fairness clocks, because their entries have no age.

## Options

15,000 players of the `cuvette_250k` mix without vanishing, 3 nodes on 2 CPUs, 4 rounds 6 s apart, at 730e27f. Three alternating runs on a
noisy host; each passed the history check.

| Rule | Service lag p99, ms | Prompt lag p50, ms | Prompt lag p99, s | Flagged of 900 winners |
|---|---|---|---|---|
| Prediction (bb0ba2f) | 324, 765, 248 | 764, 1,574, 655 | 2.9, 4.4, 2.4 | 30, 57, 40 |
| Age of 50 ms | 870, 795, 416 | 201, 334, 193 | 1.4, 3.4, 1.8 | 8, 84, 14 |
| 100 ms | 410, 453, 463 | 246, 203, 160 | 1.8, 1.8, 1.4 | 67, 23, 6 |
| **250 ms** | 588, 528, 365 | 210, 185, 181 | 1.9, 1.8, 1.4 | 52, 13, 14 |

The prediction had the lower service lag in two runs, for four times the prompt lag. We first chose 100 ms, and expected it to bound the
service lag. It does not, because most prompts leave before the first answer. On 64 machines it probably delayed the prompts of machines
that the hypervisor stalled.

`workloads/overload.json` with 100 ms passed twice, with a p99 service lag of 403 and 208 ms. On the noisy host, 10 of 12 runs reached our limit
of 110 s, including all three of the prediction. The other two, with 100 and 250 ms, passed.

Pinning was removed without a new trial: [earlier ones](separate-machines.md) showed no gain on two-core machines, and other threads inherited it.

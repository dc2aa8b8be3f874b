# Flagging under-reported times

**Problem.** A client that reports less than its true reaction looks like a client on a slower link. Refusing would punish
handoffs, so the service only flags. The goals: flag a steady 100 ms by the third answer in 95% of cases, and at most 1% of
honest answers in any link class.

## Design

Lichess's `LagTracker` credits lag from a quota that refills with each move, and caps the credit for one move. We cap the
*charge* for one answer (60 ms of a 110 ms bucket), so that a single handoff of any size passes. The delay is compared with
the longer of the last two round trips, one of which is normally the display acknowledgement of the same prompt. A
handoff that began before the prompt is therefore explained, and only one that begins during the reaction is charged.

The first parameters met both goals, so no others were tried. [docs/fairness.md](../../docs/fairness.md) has the figures.

## What it does not catch

- A client that delays its pongs and acknowledgements is indistinguishable from a slow link, up to `max_link_delay_ms`.
  Comparing with the kernel's TCP round trip would expose a script, but it would flag everyone behind a proxy that
  terminates TCP, and a delay below TCP defeats it. Not built.
- The capped charge lets one answer in four gain any amount.

## False flags

A stress run gave 90% of mobile players seven handoffs or reconnections in 14 questions, three of them during the
reaction. About 5% of their honest answers were flagged. A reconnection is always charged, because the new connection has
no round trips yet; excusing it would let a client hide by reconnecting.

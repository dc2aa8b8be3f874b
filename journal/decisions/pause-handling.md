# Pause handling

**Problem.** After a 200 ms pause, every unread frame appears to have arrived up to 200 ms late. That can expire a player
whose answer was on time, and it teaches the estimator that every link has spiked.

## Delay samples

| Option | Result |
|---|---|
| Use the read time | Estimates shift by seconds, because the estimator amplifies spikes (below) |
| Discard a sample whose interval is wider than 20 ms, else use its upper bound (first version) | Needs a threshold, admits up to 20 ms of server time, and loses a real stall that overlaps a pause. Replaced by reasoning, not measured |
| **Lower bound for the peak, upper bound for the base** | A pause can only make a sample less informative. Costs up to one 5 ms tick of underestimate, which the 50 ms margin covers |

## The check

`fairbuzz fairness pauses` plays one seed three times: control, paused, control.

- Links with random handoffs cannot serve: whether a probe meets a handoff depends on its phase, so their estimates
  would differ between any two runs. The workload has steady links, and the estimate before clamping was added to the
  evidence so that the check needs only the host API.
- A pause across a deadline tests nothing unless answers arrive during it. A tenth of the players are on a link that can
  degrade without warning, so that answers arrive 40 to 240 ms before their deadline.
- A row fails if no answer's evidence shows the pause, so a signal that misses cannot pass.

## Without the pause handling

The throwaway build makes `DrainTracker.getDrainedUntilMicros` return the current time: an arrival is its read time, and
timers do not wait for a drain.

All six rows failed in each of three runs. The p99 estimate shift was 1.0 to 8.3 s, against noise of 5 to 28 ms. Rankings
changed in only one of the six pauses across a deadline: one answer was refused as late, which changed 25 results.

Wrong guess: we expected nearly every pause across a deadline to change rankings, as in the prototype, where Netty's timer
ran first in 91 of 92 trials. This event loop reads after a blocking poll and before its timers, and an idle loop is
nearly always stopped inside that poll. Presumably only a stop between the reads and the timers expires a player, so the
estimate shift is the sensitive half of the check.

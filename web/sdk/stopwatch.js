/** The coarsest resolution that browsers use. */
export const CLOCK_RESOLUTION_MS = 100;

/** Exceeds the rounding error of two clocks with `CLOCK_RESOLUTION_MS`. */
const SLEEP_THRESHOLD_MS = 250;

/**
 * The protocol's largest `max_link_delay_ms`. The server refuses an answer that omits more time than this, so a larger
 * wall-clock difference is safe to treat as a clock step and ignore.
 */
export const MAX_WALL_CLOCK_CORRECTION_MS = 30_000;

/** Measures time on the `performance.now()` clock, and adds the time for which that clock stopped during sleep. */
export class Stopwatch {
  #originMs;
  #wallClockOffsetMs = getWallClockOffsetMs();

  /** @param {number} originMs The `performance.now()` time at which the reading is 0. */
  constructor(originMs) {
    this.#originMs = originMs;
  }

  /** @param {number} timestampMs A recent `performance.now()` time, such as `Event.timeStamp`. */
  getElapsedMs(timestampMs = performance.now()) {
    const missingMs = getWallClockOffsetMs() - this.#wallClockOffsetMs;
    const hasSlept = missingMs > SLEEP_THRESHOLD_MS && missingMs <= MAX_WALL_CLOCK_CORRECTION_MS;
    return timestampMs - this.#originMs + (hasSlept ? missingMs : 0);
  }

  /** Returns the origin on the `Date.now()` clock, the only clock that two documents share. It follows a backward step. */
  getOriginEpochMs() {
    return this.#originMs + this.#wallClockOffsetMs - getBackwardStepMs(this.#wallClockOffsetMs);
  }
}

/**
 * Returns how far the wall clock has stepped back since it had `earlierOffsetMs`, by default at the document's start.
 * @param {number} earlierOffsetMs A value of `Date.now() - performance.now()`.
 */
export function getBackwardStepMs(earlierOffsetMs = performance.timeOrigin) {
  const stepMs = earlierOffsetMs - getWallClockOffsetMs();
  return stepMs > CLOCK_RESOLUTION_MS ? stepMs : 0;
}

function getWallClockOffsetMs() {
  return Date.now() - performance.now();
}

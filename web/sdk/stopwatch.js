/** Exceeds the rounding error of two clocks with a 100 ms resolution, the coarsest that browsers use. */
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

  /** Returns the origin on the `Date.now()` clock, the only clock that two documents share. */
  getOriginEpochMs() {
    return this.#originMs + this.#wallClockOffsetMs;
  }
}

function getWallClockOffsetMs() {
  return Date.now() - performance.now();
}

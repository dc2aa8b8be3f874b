const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 1000;
const STANDBY_BACKOFF_MS = 5000;
const RESET_INTERVAL_MS = 2 * MAX_BACKOFF_MS;

/** Spaces a session's dials and probes. Delays run from an attempt's start, so a slow failure is retried at once. */
export class AttemptBackoff {
  #attemptCount = 0;
  #lastAttemptAtMs = -Infinity;
  #jitter = 1;

  /** @param {boolean} isForStandby */
  getRemainingMs(isForStandby) {
    const backoffMs = isForStandby
      ? STANDBY_BACKOFF_MS
      : Math.min(MAX_BACKOFF_MS, INITIAL_BACKOFF_MS * 2 ** (this.#attemptCount - 1));
    return this.#lastAttemptAtMs + backoffMs * this.#jitter - performance.now();
  }

  recordAttempt() {
    const nowMs = performance.now();
    this.#attemptCount = nowMs - this.#lastAttemptAtMs >= RESET_INTERVAL_MS ? 1 : this.#attemptCount + 1;
    this.#lastAttemptAtMs = nowMs;
    this.#jitter = 0.5 + Math.random() / 2;
  }
}

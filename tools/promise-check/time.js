import { setTimeout as sleep } from 'node:timers/promises';

export { sleep };

/** Returns the checker's monotonic time in milliseconds. Every `at` of the history uses this clock. */
export function readClock() {
  return Math.round(performance.now() * 1000) / 1000;
}

/**
 * Polls `getValue` until it returns a truthy value, and returns that.
 * @template T @param {() => T | Promise<T>} getValue @param {string} description @param {number} timeoutMs
 * @returns {Promise<NonNullable<T>>}
 */
export async function waitUntil(getValue, description, timeoutMs, intervalMs = 10) {
  const deadline = readClock() + timeoutMs;
  for (;;) {
    const value = await getValue();
    if (value) return value;
    if (readClock() > deadline) throw new Error(`timeout after ${timeoutMs} ms waiting for ${description}`);
    await sleep(intervalMs);
  }
}

import { CLOCK_RESOLUTION_MS, getBackwardStepMs, MAX_WALL_CLOCK_CORRECTION_MS, Stopwatch } from './stopwatch.js';
/** @import { Prompt } from './messages.js' */
/** @import { RoundSnapshot } from './round.js' */

/**
 * @typedef {object} PromptDelivery
 * @property {RoundSnapshot[] | undefined} earlierDeliveries Those to earlier sessions, earliest first, if all are known.
 * @property {Stopwatch} joinStopwatch Counts from the connection's join, so it bounds the age of the prompt's times.
 */

/**
 * Returns the reaction time that has passed when a session displays `prompt`.
 *
 * `elapsed_us` includes the first prompt's delay and omits the repeated prompt's. So the stored origin replaces it,
 * unless the server's bounds prove a step of the wall clock, or the clock's rounding explains the difference.
 * A delivery that the player cannot have seen starts no time, although the server counts it as a display.
 * @param {Prompt} prompt
 * @param {PromptDelivery} delivery
 * @param {RoundSnapshot | undefined} saved What an earlier session saved for this question.
 * @param {number} displayedAtMs
 */
export function computeResumedMs(prompt, delivery, saved, displayedAtMs) {
  const serverMs = (prompt.elapsed_us ?? 0) / 1000;
  const displays = delivery.earlierDeliveries?.filter(({ isUnseen }) => !isUnseen);
  const hasUnseenDelivery = displays?.length !== delivery.earlierDeliveries?.length;
  const minMs = hasUnseenDelivery ? 0 : (prompt.min_elapsed_us ?? 0) / 1000;
  // A session saves no round once it is replaced, or if it ends before the display.
  const previous = hasUnseenDelivery || saved?.originEpochMs === undefined ? displays?.[0] : saved;
  const isFirst = displays?.length === 0 && minMs === 0;
  if (previous?.originEpochMs === undefined) return isFirst ? 0 : serverMs;
  const wallClockMs = new Stopwatch(displayedAtMs).getOriginEpochMs() - previous.originEpochMs;
  const localMs = wallClockMs + Math.min(Math.max(0, serverMs - wallClockMs), getBackwardStepMs());

  const roundTripMs = delivery.joinStopwatch.getElapsedMs(displayedAtMs);
  const maxMs = Math.min(
    (prompt.max_elapsed_us ?? Infinity) / 1000 + roundTripMs,
    serverMs + MAX_WALL_CLOCK_CORRECTION_MS,
  );
  const isClockStep = localMs < minMs - CLOCK_RESOLUTION_MS || localMs > maxMs;
  // `min_elapsed_us` omits a round trip, and counts from a later display if the report of the first was lost.
  const reportedMs = minMs > 0 ? minMs + roundTripMs + (previous.resumedMs ?? 0) : Infinity;
  const elapsedMs = Math.max(minMs, isClockStep ? Math.min(serverMs, reportedMs) : localMs);
  return serverMs - elapsedMs <= CLOCK_RESOLUTION_MS ? Math.max(serverMs, elapsedMs) : elapsedMs;
}

// W1 and W2: how long a question may stay open, as docs/guarantees.md states it.
import { getFrames, getReconnectAllowanceMs, getRoundFrames, getStampedAnswers, isExcluded } from './model.js';

/** @import {Check, Model, Round} from './model.js' */

/** Waits stay stopped for up to this long after a disturbance. */
const MAX_BACKOFF_MS = 7000;
/** Covers the delivery of a prompt, and the commit and delivery of a ruling. */
const MAX_SERVICE_LAG_MS = 1000;

/**
 * Returns `startAt + timeoutMs`, where each fault that begins earlier restarts the timeout after its end and backoff.
 * @param {Model} model @param {number} startAt @param {number} timeoutMs
 */
function computeDueTime(model, startAt, timeoutMs) {
  const dueAt = model.faults.reduce(
    (time, fault) => (fault.startAt <= time ? Math.max(time, fault.at + MAX_BACKOFF_MS + timeoutMs) : time),
    startAt + timeoutMs,
  );
  return dueAt + model.getCheckerLagMs(startAt, dueAt);
}

/** Returns when the last player answered or passed on a connection that then delivered the ruling. @param {Round} round */
function findLastResponseTime({ participations }) {
  const responseTimes = [...participations.values()]
    .filter((participation) => !isExcluded(participation))
    .map((participation) => {
      const connections = getFrames(participation, 'ruling').map(({ connection }) => connection);
      const responses = [...getStampedAnswers(participation), ...getFrames(participation, 'pass')];
      return Math.min(...responses.filter(({ connection }) => connections.includes(connection)).map(({ at }) => at));
    });
  return Math.max(...responseTimes);
}

/** @type {Check[]} */
export const WAIT_CHECKS = [
  {
    name: 'W1 waits_are_bounded',
    subject: 'questions closed within their cutoff, max_link_delay_ms and two allowances of the opening or last fault',
    run(model, expect) {
      const longestWaitsMs = [0, 0];
      for (const round of model.ruledRounds) {
        const { name, body, roomId, openSeenAt, rulingSeenAt } = round;
        const notices = getRoundFrames(round, 'cutoff');
        const cutoffMs = Math.min(body.answer_window_ms, ...notices.map(({ frame }) => frame.cutoff_us / 1000));
        const settings = model.roomSettings.get(roomId);
        const maxWaitMs = settings.max_link_delay_ms + 2 * getReconnectAllowanceMs(settings);
        const waitMs = Math.round(rulingSeenAt - openSeenAt - cutoffMs);
        const index = Math.min(1, model.getFaults(round).length);
        longestWaitsMs[index] = Math.max(longestWaitsMs[index], waitMs);
        expect(
          rulingSeenAt <= computeDueTime(model, openSeenAt, cutoffMs + maxWaitMs + MAX_SERVICE_LAG_MS),
          () => `${name}: opened at ${openSeenAt} ms, ruled ${waitMs} ms after its cutoff`,
        );
      }
      return `the longest wait after a cutoff was ${longestWaitsMs[0]} ms without a fault, and ${longestWaitsMs[1]} ms with faults`;
    },
  },
  {
    name: 'W2 complete_questions_close_at_once',
    subject: `questions closed within ${MAX_SERVICE_LAG_MS} ms of the last player's response or of the recovery from a fault`,
    run(model, expect) {
      for (const round of model.ruledRounds) {
        const respondedAt = findLastResponseTime(round);
        if (!Number.isFinite(respondedAt)) continue;
        expect(
          round.rulingSeenAt <= computeDueTime(model, respondedAt, MAX_SERVICE_LAG_MS),
          () => `${round.name}: complete at ${respondedAt} ms, ruled at ${round.rulingSeenAt} ms`,
        );
      }
    },
  },
];

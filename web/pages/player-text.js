import { formatDuration } from './dom.js';
/** @import { ConnectionState, RefusalReason, Ruling } from '../sdk/index.js' */

/** @typedef {{title: string, detail?: string, severity?: 'success' | 'warning' | 'failure'}} Notice */

/** @type {Record<ConnectionState, Notice>} Only final states have a `detail`. */
export const CONNECTION_NOTICES = {
  connecting: { title: 'Connecting', severity: 'warning' },
  connected: { title: 'Connected', severity: 'success' },
  reconnecting: { title: 'Reconnecting', severity: 'warning' },
  left: { title: 'Disconnected', severity: 'failure', detail: 'You left the room.' },
  closed: { title: 'Disconnected', severity: 'failure', detail: 'Reload to play again.' },
  removed: { title: 'Removed', severity: 'failure', detail: 'The host removed you or closed the room.' },
  replaced: {
    title: 'Playing elsewhere',
    severity: 'failure',
    detail: 'Your link was opened in another tab or on another device. Reload to play here again.',
  },
  unauthorized: {
    title: 'Invalid link',
    severity: 'failure',
    detail: 'This join link is incomplete or has expired. Ask the host for a new one.',
  },
};

/** @type {Record<RefusalReason, string>} */
const REFUSAL_EXPLANATIONS = {
  invalid_stamp: 'Your answer did not match this question. Reload the page before the next one.',
  conflicting_retry: 'You had already answered this question. Your first answer stands.',
  not_eligible: 'You joined after this question opened, or the host left you out of it.',
  already_passed: 'You had already passed on this question.',
  late: 'Your connection delivered the answer after the question had closed.',
  exceeds_round_trip: 'Your device reported more time than had passed since the question was sent.',
  window_expired: 'You answered after the time limit.',
  false_start: 'False start: you pressed sooner than anyone can react to the question.',
  excessive_delay: 'Your connection delayed the answer for longer than this room allows.',
};

/**
 * @param {RefusalReason | undefined} reason
 * @returns {Notice}
 */
export function describeRefusal(reason) {
  const detail = (reason && REFUSAL_EXPLANATIONS[reason]) ?? `The server refused it (${reason}).`;
  return { title: 'Answer not counted', detail, severity: 'failure' };
}

/**
 * @param {Ruling} ruling
 * @param {string} playerId
 * @returns {Notice}
 */
export function describeRuling({ you, winner, ranked_count: rankedCount }, playerId) {
  const detail = `You reacted in ${formatDuration(you.reaction_us ?? 0)}.`;
  switch (you.status) {
    case 'ranked':
      return winner === playerId
        ? { title: 'You won!', detail, severity: 'success' }
        : { title: `Rank ${you.rank} of ${rankedCount}`, detail };
    case 'unranked':
      return { title: 'Not ranked', detail: `${detail} Faster answers had already ended the question.` };
    case 'refused':
      return describeRefusal(you.reason);
    default:
      return { title: 'No answer', detail: 'The question closed without an answer from you.' };
  }
}

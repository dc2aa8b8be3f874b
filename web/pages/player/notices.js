import { formatDuration, formatNumber } from '../shared/format.js';
/** @import { ConnectionState, PassCause, Progress, RefusalReason, RoundSummary } from '../../sdk/index.js' */
/** @import { Result } from './result.js' */
/** @import { Severity } from '../shared/dom.js' */

/** @typedef {{title: string, detail?: string, severity?: Severity}} Notice */

/** @type {Record<ConnectionState, Notice>} Only final states have a `detail`. */
const CONNECTION_NOTICES = {
  connecting: { title: 'Connecting', severity: 'warning' },
  connected: { title: 'Connected', severity: 'success' },
  reconnecting: { title: 'Reconnecting', severity: 'warning' },
  left: { title: 'Disconnected', severity: 'failure', detail: 'You left the room.' },
  closed: { title: 'Disconnected', severity: 'failure', detail: 'Reload this page to continue.' },
  removed: { title: 'Removed', severity: 'failure', detail: 'The host removed you from this room.' },
  replaced: {
    title: 'Playing elsewhere',
    severity: 'warning',
    detail: 'Your link was opened in another tab or on another device.',
  },
  unauthorized: {
    title: 'Invalid link',
    severity: 'failure',
    detail: 'This join link is incomplete or has expired. Ask the host for a new one.',
  },
};

/** @type {Notice} A browser does not tell a page why a WebSocket handshake failed. */
export const UNREACHABLE_NOTICE = {
  title: 'Cannot connect',
  severity: 'warning',
  detail:
    'You have not joined yet. This network may block WebSockets, or the room is unavailable. ' +
    'This page keeps trying. If you can, switch to another network, such as mobile data.',
};

/** @type {Record<PassCause, Notice>} */
const PASS_NOTICES = {
  declined: { title: 'You passed', detail: 'You chose not to answer this question.' },
  window: { title: 'Time ran out', detail: 'You did not answer within the time limit.' },
  cutoff: { title: 'Someone was faster', detail: 'A faster answer ended the question before you answered.' },
};

/** @type {Notice} */
const EXCLUSION_NOTICE = { title: 'Not in this question', detail: 'The host left you out of this question.' };

/** @type {Notice} */
const CLOSED_NOTICE = { title: 'Question closed', detail: 'Waiting for the result.' };

/** @type {Record<RefusalReason, string>} */
const REFUSAL_EXPLANATIONS = {
  invalid_stamp: 'Your answer did not match this question. Reload the page before the next one.',
  conflicting_retry: 'You had already answered this question. Your first answer stands.',
  not_eligible: 'You joined after this question opened, or the host left you out of it.',
  already_passed: 'You had already passed on this question.',
  late: 'Your answer arrived after the question had closed.',
  exceeds_round_trip: 'Your device reported more time than had passed since the question was sent.',
  window_expired: 'You answered after the time limit.',
  false_start: 'False start: you pressed too soon after the question appeared.',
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
 * @param {ConnectionState} state
 * @param {string} [closeReason]
 * @returns {Notice}
 */
export function describeConnection(state, closeReason) {
  return state === 'removed' && closeReason === 'room_closed'
    ? { title: 'Quiz over', detail: 'The host has closed this room. Thanks for playing!' }
    : CONNECTION_NOTICES[state];
}

/**
 * Returns whether the room awaits nobody, because the host has ended a question whose ruling is withheld.
 * @param {Progress} progress
 */
export function isClosed(progress) {
  return progress.responded_count >= progress.player_count;
}

/**
 * Says what the room waits for after the cutoff.
 * @param {Progress} progress
 */
export function describeWait({ responded_count: respondedCount, player_count: playerCount }) {
  const awaitedCount = playerCount - respondedCount;
  if (awaitedCount <= 0) return { title: 'Waiting for the result' };
  return {
    title: `Waiting for ${awaitedCount} of ${playerCount} ${playerCount === 1 ? 'player' : 'players'}`,
    detail: 'A slow connection can delay the fastest answer.',
  };
}

/**
 * @param {RoundSummary} round An open question.
 * @param {boolean} hasReceipt
 * @param {Progress} [progress]
 * @returns {Notice | undefined} `undefined` if the player may still answer.
 */
export function describeOpenRound(round, hasReceipt, progress) {
  // The SDK's own timer continues after the close.
  const hasResponse = round.answer || round.refusalReason || round.passed || round.passCause === 'declined';
  if (progress && isClosed(progress) && round.eligible && !hasResponse) return CLOSED_NOTICE;
  const notice = describeResponse(round, hasReceipt);
  if (!notice) return undefined;
  if (progress) return { ...notice, detail: `${notice.detail} ${describeWait(progress).title}.` };
  return notice.severity === 'success' ? { ...notice, detail: `${notice.detail} Waiting for the result.` } : notice;
}

/**
 * @param {RoundSummary} round
 * @param {boolean} hasReceipt
 * @returns {Notice | undefined}
 */
function describeResponse({ eligible, answer, passed, passCause, refusalReason }, hasReceipt) {
  if (!eligible) return EXCLUSION_NOTICE;
  if (refusalReason) return describeRefusal(refusalReason);
  if (passed && !passCause)
    return { title: 'Already passed', detail: 'You passed, or time ran out, on another device.' };
  if (!answer) return passCause && PASS_NOTICES[passCause];
  const title = answer.reaction_us === undefined ? 'Answered' : formatDuration(answer.reaction_us);
  return hasReceipt
    ? { title, detail: 'Answer saved.', severity: 'success' }
    : { title, detail: 'Sending your answer…' };
}

/**
 * @param {Result} result
 * @param {RoundSummary | undefined} round
 * @param {string} playerId Empty for a spectator.
 * @returns {Notice}
 */
export function describeResult(result, round, playerId) {
  if (result.voided) return { title: 'Question voided', detail: 'The host cancelled this question. Nobody wins it.' };
  if (result.awaits_grading && result.ranked_count > 0) {
    return playerId === '' || result.you.status === 'ranked'
      ? { title: 'Waiting for the host', detail: 'The host is grading the answers.' }
      : describeOwnResult(result, round, playerId);
  }
  if (playerId === '' && result.winner === null && result.close_reason === 'time_limit') {
    return { title: 'Nobody won this question', detail: 'Nobody is ranked, because answers may be missing.' };
  }
  /** @type {Notice} */
  const notice =
    playerId === ''
      ? { title: result.winner === null ? 'Nobody won this question' : '' }
      : describeOwnResult(result, round, playerId);
  const sentences = [
    notice.detail,
    result.close_reason === 'closed_by_host' && 'The host closed this question early.',
    playerId !== '' && result.winner === null && 'Nobody won.',
  ];
  return { ...notice, detail: sentences.filter(Boolean).join(' ') };
}

/**
 * @param {Result} result
 * @param {RoundSummary | undefined} round
 * @param {string} playerId
 * @returns {Notice} It has a `detail`.
 */
function describeOwnResult(result, round, playerId) {
  const { you, winner } = result;
  if (result.disqualified.includes(playerId)) {
    return { title: 'Disqualified', detail: 'The host disqualified you from this question.', severity: 'failure' };
  }
  if (you.status === 'no_answer' || you.eligible === false) return describeMissingAnswer(result, round);
  if (you.status === 'refused') return describeRefusal(you.reason);

  const detail = `You reacted in ${formatDuration(you.reaction_us ?? 0)}.`;
  if (winner === playerId) return { title: 'You won!', detail, severity: 'success' };
  if (you.correct === false) return { title: 'Wrong answer', detail, severity: 'failure' };
  if (you.status === 'unranked' && result.close_reason === 'time_limit') {
    return { title: 'Not ranked, because other answers may be missing', detail };
  }
  if (you.status === 'unranked' && result.show && (you.reaction_us ?? 0) <= (result.cutoff_us ?? 0)) {
    return { title: 'Your answer in another room counts', detail };
  }
  if (you.status === 'unranked') return { title: PASS_NOTICES.cutoff.title, detail };
  if (you.correct) return { title: 'Correct, but not first', detail };
  return { title: `Rank ${formatNumber(you.rank ?? 0)} of ${formatNumber(result.ranked_count)}`, detail };
}

/**
 * @param {Result} result
 * @param {RoundSummary | undefined} round
 * @returns {Notice}
 */
function describeMissingAnswer({ you, close_reason: closeReason, cutoff_us: cutoffUs = Infinity }, round) {
  if (you.eligible === false) return EXCLUSION_NOTICE;
  if (round?.refusalReason) return describeRefusal(round.refusalReason);
  // A page that was offline at the close has kept counting down.
  const isCutShort = closeReason === 'closed_by_host' && !you.passed && round?.passCause === 'window';
  if (round?.passCause && !isCutShort) return PASS_NOTICES[round.passCause];
  if (round?.answer) return describeRefusal('late'); // Its refusal is still in transit.
  if (cutoffUs < (round?.answerWindowMs ?? 0) * 1000) {
    // Only the session that passed knows whether the player or the cutoff caused it.
    return you.passed
      ? { title: 'Someone was faster, or you passed', detail: 'The question closed without an answer from you.' }
      : PASS_NOTICES.cutoff;
  }
  return { title: 'No answer', detail: 'The question closed without an answer from you.' };
}

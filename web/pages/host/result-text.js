// Explains outcomes to a host who does not know the API. Its enumerations are open sets.
import { formatCount, parsePrompt } from '../shared/format.js';
import { awaitsGrading } from './answer-key.js';
/** @import { Judgement, Outcome, QuestionState } from '../../host-client/index.js' */
/** @import { Severity } from '../shared/dom.js' */

export const TIE_EXPLANATION =
  'Equal times are ordered by a fixed draw from the room, question and name, never by arrival.';

const TIME_LIMIT_EXPLANATION =
  'The question reached the longest possible wait while a player could still have answered, so answers may be missing.';

/** @type {Record<string, string | undefined>} */
const FLAG_EXPLANATIONS = {
  unexplained_delay:
    'The answer arrived later than this player’s connection explains: a delay in the network or the server, or a device that understates its time.',
  unverified_round_trip: 'A server failure interrupted the question, so the reported time could not be checked.',
};

/** @param {QuestionState} state */
export function getQuestionText({ body }) {
  return body ? parsePrompt(body.prompt).text || '(No text)' : '(The text was not stored)';
}

/** @param {string} flag */
export function describeFlag(flag) {
  return FLAG_EXPLANATIONS[flag] ?? `The server flagged the answer as ${flag}.`;
}

/**
 * Returns `undefined` unless answers may be missing.
 * @param {string} closeReason
 * @param {number} [missingCount]
 */
export function describeEarlyClose(closeReason, missingCount = 0) {
  const missingPlayers = formatCount(missingCount, 'player');
  /** @type {Record<string, string | undefined>} */
  const explanations = {
    time_limit: TIME_LIMIT_EXPLANATION,
    closed_by_host: `The host closed the question with ${missingPlayers} missing, who may have been faster.`,
    unconfirmed: `The server heard from nobody, and stopped waiting for ${missingPlayers}, who may have been faster.`,
  };
  return explanations[closeReason];
}

/** @param {Judgement} judgement */
export function describeJudgement({ kind, player_id, reason }) {
  if (kind === 'regrade') return `New answer key: ${reason}`;
  return kind === 'void' ? `Voided: ${reason}` : `${player_id} was disqualified: ${reason}`;
}

/**
 * @param {Outcome} outcome It must have a winner.
 * @returns {{label: string, severity?: Severity, explanation: string}}
 */
export function describeVerification(outcome) {
  /** @type {[label: string, sentence: string][]} */
  const warnings = [];
  if (outcome.judgements_may_be_missing) {
    warnings.push(['restored', 'This room predates a restore or a recovery, and may lack a void or disqualification.']);
  }
  for (const flag of outcome.winner_flags) warnings.push(['flagged', describeFlag(flag)]);
  const earlyClose = describeEarlyClose(outcome.close_reason, outcome.missing_count);
  if (earlyClose) warnings.push(['incomplete', earlyClose]);
  if (outcome.late_winners?.length) warnings.push(['contested', 'A late answer claims a better time.']);
  if (warnings.length > 0) {
    const explanation = `${warnings.map(([, sentence]) => sentence).join(' ')} Review it before you award a prize.`;
    return { label: [...new Set(warnings.map(([label]) => label))].join(', '), severity: 'warning', explanation };
  }
  return outcome.winner_verified
    ? {
        label: 'verified',
        severity: 'success',
        explanation: 'The server’s own clock confirms this win, to within 50 ms.',
      }
    : {
        label: 'not verified',
        explanation:
          'Nothing looks wrong, but the server’s own clock cannot confirm this win. That is normal for a close race on a slow connection.',
      };
}

/** @param {QuestionState} state A ruled question without a winner. */
export function describeMissingWinner(state) {
  const { body, outcome } = state;
  if (awaitsGrading(state)) return 'Waiting for you to grade the answers';
  if (outcome?.voided) return 'Voided: nobody wins';
  if (outcome?.close_reason === 'time_limit' && !outcome.ranked_count) {
    return 'No winner: the wait timed out and answers may be missing, so nobody is ranked';
  }
  if (!outcome?.ranked_count) return 'No winner: no answer was accepted';
  if (outcome.judgements.every(({ kind }) => kind === 'regrade')) return 'No winner: no correct answer';
  return `No winner: no ${body?.correct_choices?.length ? 'correct ' : ''}answer remains`;
}

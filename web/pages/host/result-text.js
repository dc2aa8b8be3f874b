// Explains outcomes and evidence to a host who does not know the API. Its enumerations are open sets.
import { formatDuration, parsePrompt } from '../shared/format.js';
/** @import { AnswerReport, Judgement, Outcome, QuestionState } from '../../host-client/index.js' */
/** @import { Severity } from '../shared/dom.js' */

export const TIE_EXPLANATION =
  'Equal times are ordered by a fixed draw from the room, question and name, never by arrival.';

/** @type {Record<string, string | undefined>} */
const REFUSAL_EXPLANATIONS = {
  false_start: 'False start: pressed sooner than anyone can react',
  window_expired: 'Answered after the time limit',
  late: 'The answer arrived after the question had closed',
  excessive_delay: 'The answer arrived too long after the reported press',
  exceeds_round_trip: 'The device reported more time than had passed',
  not_eligible: 'Joined after the question opened, or was excluded',
  already_passed: 'Had already passed',
};

/** @type {Record<string, string | undefined>} */
const FLAG_EXPLANATIONS = {
  unexplained_delay:
    'The answer arrived later than this player’s connection explains: a network delay, or a device that understates its time.',
  unverified_round_trip: 'A server failure interrupted the question, so the reported time could not be checked.',
};

/** @type {Record<string, string | undefined>} */
const CLOSE_EXPLANATIONS = {
  all_responded: 'everybody had answered or passed',
  deadline: 'time was up, including the wait for slow connections',
  players_away: 'all remaining players were disconnected',
  time_limit: 'an outage outlasted the longest possible wait, so answers may be missing',
  voided: 'the host voided it',
};

/** @param {QuestionState} state */
export function getQuestionText({ body }) {
  return body ? parsePrompt(body.prompt).text || '(No text)' : '(The text was not stored)';
}

/** @param {string} flag */
export function describeFlag(flag) {
  return FLAG_EXPLANATIONS[flag] ?? `The server flagged the answer as ${flag}.`;
}

/** @param {Judgement} judgement */
export function describeJudgement({ kind, player_id, reason }) {
  return kind === 'void' ? `Voided: ${reason}` : `${player_id} was disqualified: ${reason}`;
}

/**
 * @param {Pick<Outcome, 'winner_flags' | 'winner_verified' | 'close_reason' | 'judgements_may_be_missing'>} outcome
 *   It must have a winner.
 * @returns {{label: string, severity?: Severity, explanation: string}}
 */
export function describeVerification({
  winner_flags: flags,
  winner_verified,
  close_reason,
  judgements_may_be_missing,
}) {
  if (judgements_may_be_missing) {
    const explanation = 'This room comes from a backup, which lacks any later void or disqualification.';
    return {
      label: 'restored',
      severity: 'warning',
      explanation: [explanation, ...flags.map(describeFlag), 'Review it before you award a prize.'].join(' '),
    };
  }
  if (flags.length > 0) {
    return {
      label: 'flagged',
      severity: 'warning',
      explanation: `${flags.map(describeFlag).join(' ')} Review it before you award a prize.`,
    };
  }
  if (close_reason === 'time_limit') {
    return {
      label: 'incomplete',
      severity: 'warning',
      explanation: `The question closed because ${CLOSE_EXPLANATIONS.time_limit}.`,
    };
  }
  return winner_verified
    ? { label: 'verified', severity: 'success', explanation: 'The server’s own clock confirms this win.' }
    : {
        label: 'not verified',
        explanation:
          'Nothing looks wrong, but the win rests on the device’s own timing. That is normal for a close race on a slow connection.',
      };
}

/**
 * Says why a player has no rank.
 * @param {AnswerReport} report
 * @param {QuestionState} state
 */
export function describeMissingRank({ status, reason = '', evidence }, { body, outcome }) {
  if (status === 'refused') return REFUSAL_EXPLANATIONS[reason] ?? `Refused (${reason})`;
  if (!evidence.eligible) return 'Not in this question: excluded, or joined after it opened';
  if (outcome?.close_reason === 'voided')
    return `${status === 'unranked' ? 'Answered' : 'Had not answered'} before the question was voided`;
  if (status === 'unranked') return 'Too slow: a faster answer had ended the question';
  if (evidence.late_answer) return `${REFUSAL_EXPLANATIONS.late}`;
  if (!evidence.passed) return 'No response: the device was probably offline or asleep';
  return body?.close_after && outcome?.winner
    ? 'Passed, or a faster answer ended the question'
    : 'Passed, or let the time run out';
}

/**
 * @param {AnswerReport} report
 * @param {QuestionState} state
 * @returns {string[]} Sentences.
 */
export function describeEvidence(report, state) {
  const { evidence } = report;
  const answer = evidence.reaction_us === undefined ? evidence.late_answer : evidence;
  const closeExplanation = CLOSE_EXPLANATIONS[evidence.close?.reason];
  return [
    report.status === 'ranked'
      ? `Ranked ${report.rank} of ${state.outcome?.ranked_count} by reaction time.`
      : `${describeMissingRank(report, state)}.`,
    ...(answer ? describeObservedAnswer(answer, state.body?.correct_choices) : []),
    ...(closeExplanation ? [`The question closed because ${closeExplanation}.`] : []),
  ];
}

/**
 * @param {Record<string, any>} answer
 * @param {string[] | undefined} correctChoices
 */
function describeObservedAnswer(answer, correctChoices) {
  const { reaction_us: reactionUs, round_trip_us: roundTripUs, usual_round_trip_us: usualUs, choice } = answer;
  const sentences = [`The device reported a press ${formatDuration(reactionUs)} after it showed the question.`];
  if (typeof choice === 'string') {
    const verdict = correctChoices?.includes(choice) ? ', which is correct' : ', which is wrong';
    sentences.push(`The choice was “${choice}”${correctChoices?.length ? verdict : ''}.`);
  }
  if (typeof roundTripUs === 'number') {
    const delay = formatDuration(Math.max(0, roundTripUs - reactionUs));
    sentences.push(
      `The server had the answer ${formatDuration(roundTripUs)} after it sent the question, which leaves ${delay} for the network.`,
    );
  }
  if (usualUs) sentences.push(`Before the question, this player’s network usually took ${formatDuration(usualUs)}.`);
  if (answer.reconnected) sentences.push('The player reconnected or reloaded during the question.');
  if (answer.pause_ms) {
    sentences.push(`The server stopped this player’s deadline for ${answer.pause_ms} ms, in case of an outage.`);
  }
  return [...sentences, ...(answer.flags ?? []).map(describeFlag)];
}

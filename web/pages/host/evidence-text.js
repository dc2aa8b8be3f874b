// Explains one player's evidence. What happened during a question follows from the evidence alone, never from the current
// winner, whom a judgement can change. The API's enumerations are open sets.
import { formatCount, formatDuration } from '../shared/format.js';
import { getAnswerKey } from './answer-key.js';
import { describeFlag, describeEarlyClose } from './result-text.js';
/** @import { PlayerAnswer, QuestionState } from '../../host-client/index.js' */

/** @type {Record<string, string | undefined>} */
const REFUSAL_EXPLANATIONS = {
  false_start: 'False start: pressed sooner than this question allows',
  window_expired: 'Answered after the time limit',
  late: 'The answer arrived after the question had closed',
  excessive_delay: 'The answer arrived too long after the reported press',
  exceeds_round_trip: 'The device reported more time than had passed',
  not_eligible: 'Not in this question: left out by the host, or joined after it opened',
  already_passed: 'Had already passed',
};

/**
 * Says why a player has no rank.
 * @param {PlayerAnswer} answer
 * @param {QuestionState} state
 */
export function describeMissingRank({ player_id: playerId, status, reason = '', evidence }, state) {
  const isVoided = evidence.close?.reason === 'voided';
  if (status === 'refused') return describeRefusal(reason);
  if (!evidence.eligible) return describeRefusal('not_eligible');
  if (status === 'unranked') {
    if (isVoided) return 'Answered before the question was voided';
    if (evidence.close?.reason === 'time_limit') return 'Not ranked, because other answers may be missing';
    return playerId === state.outcome?.winner
      ? 'Next fastest after a disqualification'
      : 'Too far behind a faster answer to be ranked';
  }
  if (evidence.passed) {
    // The server does not learn why a device passed.
    const limitUs = findReducedLimitUs(evidence, state);
    if (limitUs === undefined) return 'Passed, or did not answer in the time that was left';
    return limitUs === null ? 'Passed, or let the time run out' : 'Passed, or was cut off by a faster answer';
  }
  if (evidence.late_answer) return describeRefusal('late');
  return `No response had arrived when the question ${isVoided ? 'was voided' : 'closed'}`;
}

/**
 * @param {PlayerAnswer} answer
 * @param {QuestionState} state A ruled question.
 * @returns {string[]} Sentences.
 */
export function describeEvidence(answer, state) {
  const { evidence } = answer;
  const observed = evidence.reaction_us === undefined ? evidence.late_answer : evidence;
  const hasUnexplainedLateAnswer = observed && observed !== evidence && (evidence.passed || !evidence.eligible);
  return [
    answer.status === 'ranked'
      ? `Ranked ${answer.rank} of ${state.outcome?.ranked_count} by reaction time.`
      : `${describeMissingRank(answer, state)}.`,
    ...describeStanding(answer.player_id, state),
    ...(hasUnexplainedLateAnswer ? ['An answer still arrived, after the question had closed.'] : []),
    ...(observed ? describeObservedAnswer(observed, gradeChoice(answer.player_id, observed.choice, state)) : []),
    ...listFlags(answer, state).map(describeFlag),
    ...describeClosing(evidence, state),
  ];
}

/**
 * An unranked answer is checked for flags only when it succeeds a disqualified winner, so its evidence lacks them.
 * @param {PlayerAnswer} answer
 * @param {QuestionState} state
 * @returns {string[]}
 */
export function listFlags({ player_id: playerId, evidence }, { outcome }) {
  return playerId === outcome?.winner ? outcome.winner_flags : (evidence.flags ?? []);
}

/**
 * Returns whether the answer can win, if only after disqualifications.
 * @param {PlayerAnswer} answer
 */
export function isAccepted({ status }) {
  return status === 'ranked' || status === 'unranked';
}

/**
 * @param {string} playerId
 * @param {QuestionState} state
 */
export function isDisqualified(playerId, { outcome }) {
  return Boolean(
    outcome?.judgements.some(({ kind, player_id }) => kind === 'disqualification' && player_id === playerId),
  );
}

/**
 * The evidence has no grade, and only `exact` grading can be repeated here.
 * @param {string} playerId
 * @param {string | null | undefined} choice
 * @param {QuestionState} state
 */
function gradeChoice(playerId, choice, state) {
  const { grading, correctChoices, correctPlayers, incorrectPlayers } = getAnswerKey(state);
  const isOverridden = [...correctPlayers, ...incorrectPlayers].includes(playerId);
  if (grading !== 'exact' || correctChoices.length === 0 || isOverridden) return undefined;
  return typeof choice === 'string' && correctChoices.includes(choice);
}

/** @param {string} reason */
function describeRefusal(reason) {
  return REFUSAL_EXPLANATIONS[reason] ?? `Refused (${reason})`;
}

/**
 * @param {PlayerAnswer['evidence']} evidence
 * @param {QuestionState} state
 * @returns {number | null | undefined} The time to answer if answers reduced it, `null` if none did, or `undefined` if
 *   an earlier release did not store that.
 */
function findReducedLimitUs({ close }, { body }) {
  if (!body) return undefined;
  if (!body.close_after) return null;
  return close?.collection_limit_us >= Number(body.answer_window_ms) * 1000 ? null : close?.collection_limit_us;
}

/**
 * @param {string} playerId
 * @param {QuestionState} state
 */
function describeStanding(playerId, { outcome }) {
  if (playerId === outcome?.winner) return ['Wins this question.'];
  return (outcome?.judgements ?? []).flatMap(({ kind, player_id, reason }) => {
    if (kind === 'void') return `Nobody wins, because the host voided the question: “${reason}”.`;
    return player_id === playerId ? `The host disqualified this player: “${reason}”.` : [];
  });
}

/**
 * @param {PlayerAnswer['evidence']} evidence
 * @param {QuestionState} state
 */
function describeClosing(evidence, state) {
  const { reason, silent_count: silentCount = 0 } = evidence.close ?? {};
  const silentPlayers = `${formatCount(silentCount, 'player')} who had not responded`;
  /** @type {Record<string, string | undefined>} */
  const explanations = {
    all_responded: 'The question closed because no player could still answer.',
    deadline: `The question closed when the server stopped waiting for ${silentPlayers}.`,
    players_away: `The question closed because the ${silentPlayers} had left or lost their connection.`,
    voided: 'The question was still open when it was voided.',
  };
  const limitUs = findReducedLimitUs(evidence, state);
  const windowText = `${Number(state.body?.answer_window_ms) / 1000} s`;
  return [
    typeof limitUs === 'number' &&
      `A fast answer cut each player’s time to answer from ${windowText} to ${formatDuration(limitUs)}.`,
    explanations[reason] ?? describeEarlyClose(reason, evidence.close?.missing_count),
  ].filter((sentence) => typeof sentence === 'string');
}

/**
 * @param {Record<string, any>} answer
 * @param {boolean | undefined} isCorrect
 */
function describeObservedAnswer(answer, isCorrect) {
  const { reaction_us: reactionUs, round_trip_us: roundTripUs, usual_round_trip_us: usualUs, choice } = answer;
  const sentences = [`The device reported a press ${formatDuration(reactionUs)} after it showed the question.`];
  if (typeof choice === 'string') {
    const verdict = isCorrect ? ', which is correct' : ', which is wrong';
    sentences.push(`The choice was “${choice}”${typeof isCorrect === 'boolean' ? verdict : ''}.`);
  } else if (isCorrect === false) {
    sentences.push('The answer named no choice, which counts as wrong.');
  }
  if (typeof roundTripUs === 'number') {
    const remainder =
      roundTripUs < reactionUs
        ? 'is less than the reported time'
        : `leaves up to ${formatDuration(roundTripUs - reactionUs)} for the network`;
    sentences.push(
      `The server had the answer at most ${formatDuration(roundTripUs)} after it sent the question, which ${remainder}.`,
    );
  }
  if (answer.erased) sentences.push('The server’s measurements were erased with this player’s data.');
  if (usualUs) sentences.push(`The server counted ${formatDuration(usualUs)} as this connection’s usual delay.`);
  if (answer.reconnected) sentences.push('The device reconnected or reloaded during the question.');
  if (answer.pause_ms) {
    sentences.push(`The server stopped this player’s deadline for ${answer.pause_ms} ms, in case of an outage.`);
  }
  return sentences;
}

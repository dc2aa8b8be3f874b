// Outcomes and standings as docs/quiz.md states them.
import { gradeAnswers } from './grading.js';

/**
 * @import {Json} from '../history.js'
 * @typedef {{kind: string, playerId?: string, request: Json}} Judgement
 * @typedef {{question: number, body: Json, ruling: Json, unrankedAnswers: import('./grading.js').Answer[],
 *   judgements: Judgement[], isPublished: boolean}} QuestionState
 */

/** @param {QuestionState} state @returns {import('./grading.js').AnswerKey} */
export function getAnswerKey({ body, judgements }) {
  const regrade = judgements.findLast(({ kind }) => kind === 'regrade');
  if (!regrade) return body;
  return { grading: body.grading === 'host' ? 'text' : body.grading, correct_choices: [], ...regrade.request };
}

/** `correctAnswers` has the accepted answers that can win, fastest first. @param {QuestionState} state */
export function computeOutcome(state) {
  const { ruling, unrankedAnswers, judgements } = state;
  const voided = judgements.some(({ kind }) => kind === 'void');
  const acceptedAnswers = voided || ruling.close_reason === 'time_limit' ? [] : [...ruling.ranking, ...unrankedAnswers];
  const answers = acceptedAnswers.filter(({ player_id }) => !judgements.some(({ playerId }) => playerId === player_id));
  const grades = gradeAnswers(getAnswerKey(state), answers);
  const correctAnswers = answers.filter((_, index) => grades[index] !== false);
  return { voided, correctAnswers, winner: correctAnswers[0]?.player_id ?? null };
}

/** @param {string} player_id */
function createStanding(player_id) {
  return { player_id, points: 0, win_count: 0, correct_count: 0 };
}

/** @param {Map<string, ReturnType<typeof createStanding>>} totals @param {QuestionState} state */
function addPoints(totals, state) {
  const { voided, correctAnswers, winner } = computeOutcome(state);
  if (voided) return;
  const { win = 0, correct = 0, speed = 0 } = state.body.points;
  const windowUs = state.body.answer_window_ms * 1000;
  for (const answer of [...state.ruling.ranking, ...state.unrankedAnswers]) {
    const isWinner = answer.player_id === winner;
    if (!isWinner && state.unrankedAnswers.includes(answer)) continue;
    const total = totals.get(answer.player_id) ?? createStanding(answer.player_id);
    totals.set(answer.player_id, total);
    if (!correctAnswers.includes(answer)) continue;
    total.points += correct + Number((BigInt(speed) * BigInt(windowUs - answer.reaction_us)) / BigInt(windowUs));
    total.points += isWinner ? win : 0;
    total.win_count += Number(isWinner);
    total.correct_count++;
  }
}

/** @param {QuestionState[]} states In the order of their questions. */
export function computeStandings(states) {
  const scoredStates = states.filter(({ body, isPublished }) => body.points && isPublished);
  /** @type {Map<string, ReturnType<typeof createStanding>>} */
  const totals = new Map();
  for (const state of scoredStates) addPoints(totals, state);
  const entries = [...totals.values()].sort((a, b) => b.points - a.points || (a.player_id < b.player_id ? -1 : 1));
  const getStanding = (/** @type {string} */ playerId) => {
    const total = totals.get(playerId) ?? createStanding(playerId);
    return { rank: 1 + entries.filter(({ points }) => points > total.points).length, ...total };
  };
  return {
    question: scoredStates.at(-1)?.question ?? 0,
    judgement_count: scoredStates.flatMap(({ judgements }) => judgements).length,
    player_count: entries.length,
    standings: entries.map(({ player_id }) => getStanding(player_id)),
    getStanding,
  };
}

import { awaitsGrading } from './answer-key.js';
import { isDisqualified } from './evidence-text.js';
import { MAX_PAGE_SIZE } from './paging.js';
import { getQuestionText } from './result-text.js';
/** @import { HostClient, PlayerAnswer, QuestionState } from '../../host-client/index.js' */

/**
 * Returns a table with a row for each player in each ruled question, after all judgements.
 * @param {HostClient} client
 * @param {string} roomId
 */
export async function createAnswerRows(client, roomId) {
  const rows = [['question', 'text', 'player_id', 'answer', 'reaction_ms', 'result']];
  for await (const state of client.listQuestions(roomId, { limit: MAX_PAGE_SIZE })) {
    if (!state.outcome) continue;
    for await (const answer of client.listAnswers(roomId, state.question, { limit: MAX_PAGE_SIZE })) {
      const { choice, reaction_us: reactionUs } = answer.evidence;
      const reactionMs = reactionUs === undefined ? '' : `${reactionUs / 1000}`;
      const question = [`${state.question}`, getQuestionText(state)];
      rows.push([...question, answer.player_id, choice ?? '', reactionMs, getResult(answer, state)]);
    }
  }
  return rows;
}

/**
 * @param {PlayerAnswer} answer
 * @param {QuestionState} state
 */
function getResult({ player_id: playerId, status, correct }, state) {
  if (state.outcome?.voided) return 'voided';
  if (isDisqualified(playerId, state)) return 'disqualified';
  if (state.outcome?.winner === playerId) return 'won';
  if (status !== 'ranked' || typeof correct !== 'boolean') return status;
  if (awaitsGrading(state)) return 'not_graded';
  return correct ? 'correct' : 'wrong';
}

import { createElement } from '../shared/dom.js';
import { showDialog } from './dialog.js';
import { describeEvidence } from './evidence-text.js';
import { parseText } from './text-input.js';
/** @import { QuestionState } from '../../host-client/index.js' */
/** @import { RoomContext } from './room-view.js' */

const MAX_REASON_BYTES = 500;

/**
 * @param {RoomContext} context
 * @param {number} question
 */
export async function voidQuestion({ client, roomId, refreshView, selectQuestion }, question) {
  const isConfirmed = await confirmJudgement(
    'Void',
    `question ${question}`,
    'Nobody wins it, and the players are told.',
    (reason) => client.voidQuestion(roomId, question, reason),
  );
  await refreshView();
  if (isConfirmed) await selectQuestion(question);
}

/**
 * Shows what the server observed of one player, and offers to disqualify them.
 * @param {RoomContext} context
 * @param {string} playerId
 * @param {{state: QuestionState, isFinal: boolean}} selection A ruled question; `isFinal` if its room is closed.
 */
export async function reviewAnswer({ client, roomId, refreshView, selectQuestion }, playerId, { state, isFinal }) {
  const report = { ...(await client.getAnswer(roomId, state.question, playerId)), player_id: playerId };
  const sentences = describeEvidence(report, state).map((sentence) => createElement('li', {}, sentence));
  const isJudged = state.outcome?.voided || state.outcome?.judgements.some(({ player_id }) => player_id === playerId);
  const canDisqualify = !isJudged && !isFinal;
  const title = `${playerId}, question ${state.question}`;
  const content = [createElement('ul', { class: 'bullets' }, ...sentences)];
  const confirmation = canDisqualify ? { label: 'Disqualify…', dismissLabel: 'Close' } : undefined;
  if (!(await showDialog(title, content, confirmation))) return;
  const isConfirmed = await confirmJudgement(
    'Disqualify',
    `${playerId} from question ${state.question}`,
    `If they won question ${state.question}, the next fastest correct answer wins it, if there is one.`,
    (reason) => client.disqualifyPlayer(roomId, state.question, playerId, reason),
  );
  await refreshView();
  if (isConfirmed) await selectQuestion(state.question);
}

/**
 * @param {string} verb
 * @param {string} subject
 * @param {string} effect
 * @param {(reason: string) => Promise<unknown>} submitJudgement
 */
function confirmJudgement(verb, subject, effect, submitJudgement) {
  const input = createElement('input', { required: '', dir: 'auto' });
  const hint = createElement('small', {}, 'Kept with the result. Players do not see it.');
  return showDialog(
    `${verb} ${subject}?`,
    [`${effect} You cannot undo this.`, createElement('label', {}, 'Reason', input, hint)],
    {
      label: verb,
      action: () => submitJudgement(parseText('The reason', input.value, MAX_REASON_BYTES)),
    },
  );
}

import { createElement, updateChildren } from '../shared/dom.js';
import { showDialog } from './dialog.js';
import { describeEvidence, isDisqualified } from './evidence-text.js';
import { parseText } from './text-input.js';
/** @import { Judgement, Room } from '../../host-client/index.js' */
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
 * Shows what the server observed of one player, and offers to disqualify them. The dialog follows later judgements.
 * @param {RoomContext} context
 * @param {number} question A ruled question.
 * @param {string} playerId
 */
export async function reviewAnswer(context, question, playerId) {
  const { client, roomId, refreshView, selectQuestion } = context;
  const list = createElement('ul', { class: 'bullets' });
  const button = createElement('button', { class: 'primary' }, 'Disqualify…');

  /** @param {Room} room */
  async function showEvidence({ closed }) {
    const [state, report] = await Promise.all([
      client.getQuestion(roomId, question),
      client.getAnswer(roomId, question, playerId),
    ]);
    const sentences = describeEvidence({ ...report, player_id: playerId }, state);
    updateChildren(
      list,
      sentences.map((sentence) => createElement('li', {}, sentence)),
    );
    button.hidden = Boolean(closed || state.outcome?.voided) || isDisqualified(playerId, state);
  }

  const confirmation = { label: button, dismissLabel: 'Close' };
  const showReview = () => showDialog(`${playerId}, question ${question}`, [list], confirmation);
  if (!(await context.refreshDuring(showEvidence, showReview))) return;
  const isConfirmed = await confirmJudgement(
    'Disqualify',
    `${playerId} from question ${question}`,
    `If they won question ${question}, the next fastest correct answer wins it, if there is one.`,
    (reason) => client.disqualifyPlayer(roomId, question, playerId, reason),
  );
  await refreshView();
  if (isConfirmed) await selectQuestion(question);
}

/**
 * @param {string} verb
 * @param {string} subject
 * @param {string} effect
 * @param {(reason: string) => Promise<Judgement>} submitJudgement
 */
function confirmJudgement(verb, subject, effect, submitJudgement) {
  const reason = createReasonField('');
  return showDialog(`${verb} ${subject}?`, [`${effect} You cannot undo this.`, reason.element], {
    label: verb,
    action: async () => {
      const enteredReason = reason.getValue();
      const judgement = await submitJudgement(enteredReason);
      if (judgement.reason !== enteredReason) {
        throw new Error(`This was already done, with the reason “${judgement.reason}”. Yours was not saved.`);
      }
    },
  });
}

/** @param {string} value */
export function createReasonField(value) {
  const input = createElement('input', { required: '', dir: 'auto', value });
  const hint = createElement('small', {}, 'Kept with the result. Players do not see it.');
  return {
    element: createElement('label', {}, 'Reason', input, hint),
    getValue: () => parseText('The reason', input.value, MAX_REASON_BYTES),
  };
}

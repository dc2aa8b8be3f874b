import { createElement, createUserText } from '../shared/dom.js';
import { formatCount, parsePrompt } from '../shared/format.js';
import { awaitsGrading, getAnswerKey } from './answer-key.js';
import { showDialog } from './dialog.js';
import { createAnswerKey, listOptions } from './grading-options.js';
import { createReasonField } from './judgements.js';
import { readListStart } from './paging.js';
import { parseAnswers } from './question-body.js';
/** @import { PlayerAnswer, QuestionState } from '../../host-client/index.js' */
/** @import { RoomContext } from './room-view.js' */

/** @typedef {{content: (Node | string)[], getKey: () => {correct_choices: string[]}}} KeyEditor */

const MAX_ANSWER_COUNT = 10_000;

/**
 * Lets the host replace a ruled question's answer key.
 * @param {RoomContext} context
 * @param {number} question
 */
export async function gradeQuestion({ client, roomId, refreshView, selectQuestion }, question) {
  const state = await client.getQuestion(roomId, question);
  const { items } = await readListStart((options) => client.listAnswers(roomId, question, options), MAX_ANSWER_COUNT);
  const key = getAnswerKey(state);
  const editor = key.grading === 'nearest' ? createNumberEditor(state) : createListEditor(state, items);
  const isFirstGrading = awaitsGrading(state);
  const verb = isFirstGrading ? 'Grade' : 'Regrade';
  const reason = createReasonField(isFirstGrading ? 'Graded by the host' : 'The answer key was wrong');
  // With this number, the server refuses the key if another host has regraded meanwhile.
  const number = (state.outcome?.judgements.filter(({ kind }) => kind === 'regrade').length ?? 0) + 1;
  const isConfirmed = await showDialog(`${verb} question ${question}`, [...editor.content, reason.element], {
    label: verb,
    action: () =>
      client.regradeQuestion(
        roomId,
        question,
        {
          reason: reason.getValue(),
          grading: key.grading === 'host' ? 'text' : key.grading,
          ...editor.getKey(),
        },
        { number },
      ),
  });
  await refreshView();
  if (isConfirmed) await selectQuestion(question);
}

/**
 * @param {QuestionState} state
 * @returns {KeyEditor}
 */
function createNumberEditor(state) {
  const input = createElement('input', { required: '', value: getAnswerKey(state).correctChoices[0] ?? '' });
  return {
    content: [createElement('label', {}, 'Correct number', input)],
    getKey: () => ({ correct_choices: parseAnswers(input.value) }),
  };
}

/**
 * @param {QuestionState} state
 * @param {PlayerAnswer[]} answers
 * @returns {KeyEditor}
 */
function createListEditor(state, answers) {
  const options = listOptions(state, answers).map((option) => {
    const { text, isCorrect, playerIds } = option;
    const checkbox = createElement('input', { type: 'checkbox' });
    checkbox.checked = isCorrect;
    const count = createElement('span', { class: 'muted' }, ` · ${formatCount(playerIds.length, 'player')}`);
    const label = createElement('span', {}, createUserText(text), count);
    return { ...option, checkbox, element: createElement('label', { class: 'option' }, checkbox, label) };
  });
  const list = createElement('fieldset', { id: 'grading-options' }, ...options.map(({ element }) => element));
  const isTyped = parsePrompt(state.body?.prompt).choices.length === 0;
  const input = createElement('input', { dir: 'auto' });
  return {
    content: [
      'Tick every correct answer. The fastest correct player wins, and the standings follow.',
      list,
      ...(isTyped ? [createElement('label', {}, 'A correct answer that is not listed', input)] : []),
    ],
    getKey: () =>
      createAnswerKey(
        state,
        options.map((option) => ({ ...option, isChecked: option.checkbox.checked })),
        parseAnswers(input.value),
      ),
  };
}

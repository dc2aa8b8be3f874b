import { createElement, createUserText } from '../shared/dom.js';
import { formatCount, parsePrompt } from '../shared/format.js';
import { awaitsGrading, getAnswerKey } from './answer-key.js';
import { showDialog } from './dialog.js';
import { isAccepted } from './evidence-text.js';
import { createReasonField } from './judgements.js';
import { readListStart } from './paging.js';
import { parseAnswers } from './question-body.js';
import { createComparisonKey } from './text-input.js';
/** @import { PlayerAnswer, QuestionState } from '../../host-client/index.js' */
/** @import { RoomContext } from './room-view.js' */

/** @typedef {{content: (Node | string)[], getCorrectChoices: () => string[]}} KeyEditor */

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
          correct_choices: editor.getCorrectChoices(),
          correct_players: key.correctPlayers,
          incorrect_players: key.incorrectPlayers,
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
    getCorrectChoices: () => parseAnswers(input.value),
  };
}

/**
 * @param {QuestionState} state
 * @param {PlayerAnswer[]} answers
 * @returns {KeyEditor}
 */
function createListEditor(state, answers) {
  const options = listOptions(state, answers).map(({ text, isCorrect, answerCount }) => {
    const checkbox = createElement('input', { type: 'checkbox' });
    checkbox.checked = isCorrect;
    const count = createElement('span', { class: 'muted' }, ` · ${formatCount(answerCount, 'player')}`);
    const label = createElement('span', {}, createUserText(text), count);
    return { text, checkbox, element: createElement('label', { class: 'option' }, checkbox, label) };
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
    getCorrectChoices: () => [
      ...new Set([
        ...parseAnswers(input.value),
        ...options.filter(({ checkbox }) => checkbox.checked).map(({ text }) => text),
      ]),
    ],
  };
}

/**
 * Lists the prompt's choices, the key's answers and the typed answers. Spellings that `text` grading equates share an
 * option, or clearing one of them would have no effect.
 * @param {QuestionState} state
 * @param {PlayerAnswer[]} answers
 */
function listOptions(state, answers) {
  const { grading, correctChoices, correctPlayers } = getAnswerKey(state);
  const { choices } = parsePrompt(state.body?.prompt);
  const createKey = (/** @type {string} */ text) =>
    grading === 'exact'
      ? text
      : createComparisonKey(text)
          .normalize('NFD')
          .replaceAll(/[\u0300-\u0337\u0339-\u036f]/g, '');
  /** @type {Map<string, {text: string, isCorrect: boolean, answerCount: number}>} */
  const optionsByKey = new Map();
  const getOption = (/** @type {string} */ text) => {
    const option = optionsByKey.get(createKey(text)) ?? { text, isCorrect: false, answerCount: 0 };
    optionsByKey.set(createKey(text), option);
    return option;
  };
  for (const choice of choices) getOption(choice);
  for (const choice of correctChoices) getOption(choice).isCorrect = true;
  for (const { player_id: playerId, correct, evidence } of answers.filter(isAccepted)) {
    if (!evidence.choice?.trim()) continue;
    const option = getOption(evidence.choice);
    option.answerCount++;
    option.isCorrect ||= correct === true && !correctPlayers.includes(playerId);
  }
  return [...optionsByKey.values()];
}

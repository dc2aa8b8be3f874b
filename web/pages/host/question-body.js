import { parseText } from './text-input.js';

const BUZZER_TRAILING_MS = 1000;
const MAX_CHOICE_BYTES = 128;

/** @typedef {Record<string, string>} QuestionDraft The question form's values by field name. */

/**
 * The `*` marks go to `correct_choices` only, never to `prompt`.
 * @param {QuestionDraft} draft
 * @throws {RangeError} If a choice is empty or too long to be sent as an answer.
 */
export function createQuestionBody(draft) {
  const lines = draft.choices
    .split(/[\r\n]/)
    .map((line) => line.trim())
    .filter((line) => line !== '');
  const choices = lines.map((line, index) =>
    parseText(`Choice ${index + 1}`, line.replace(/^\*/, ''), MAX_CHOICE_BYTES),
  );
  const correctChoices = choices.filter((_, index) => lines[index].startsWith('*'));
  return {
    prompt: { text: draft.text.trim(), choices: listDistinct(choices) },
    answer_window_ms: Math.round(Number(draft.window_s) * 1000),
    correct_choices: listDistinct(correctChoices),
    close_after: draft.mode === 'fastest' ? { answer_count: 1, trailing_ms: BUZZER_TRAILING_MS } : undefined,
  };
}

/**
 * Lists what is valid in `body` but probably a mistake.
 * @param {ReturnType<typeof createQuestionBody>} body
 * @param {number} connectedPlayerCount
 */
export function listWarnings({ prompt, correct_choices }, connectedPlayerCount) {
  const warnings = [];
  if (prompt.text === '') warnings.push('The question has no text.');
  if (prompt.choices && !correct_choices) {
    warnings.push(
      'No choice is marked as correct, so the fastest answer wins, whatever it is. Put * before the correct one.',
    );
  }
  if (prompt.choices?.length === 1) warnings.push('There is only one choice. Put each choice on its own line.');
  if (connectedPlayerCount === 0)
    warnings.push('No player is connected. Whoever joins later cannot answer this question.');
  return warnings;
}

/**
 * @param {string[]} values
 * @returns {string[] | undefined} `undefined` if `values` is empty.
 */
function listDistinct(values) {
  return values.length > 0 ? [...new Set(values)] : undefined;
}

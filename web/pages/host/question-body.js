import { parseChoices, revealsCorrectChoices } from './choice-list.js';
import { normalizeText } from './text-input.js';

const BUZZER_TRAILING_MS = 1000;

/** @typedef {Record<string, string>} QuestionDraft The question form's values by field name. */

/**
 * The `*` marks go to `correct_choices` only, never to `prompt`.
 * @param {QuestionDraft} draft
 * @throws {RangeError} If a choice is empty or too long to be sent as an answer.
 */
export function createQuestionBody(draft) {
  const choices = parseChoices(draft.choices);
  return {
    prompt: { text: draft.text.trim(), choices: listTexts(choices) },
    answer_window_ms: Math.round(Number(draft.window_s) * 1000),
    correct_choices: listTexts(choices.filter((choice) => choice.isCorrect)),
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
  if (normalizeText(prompt.text) === '') warnings.push('The question has no text.');
  if (prompt.choices && !correct_choices) {
    warnings.push(
      'No choice is marked as correct, so the fastest answer wins, whatever it is. Put * before the correct one.',
    );
  }
  const [correctCount, choiceCount] = [correct_choices?.length ?? 0, prompt.choices?.length ?? 0];
  if (correctCount > Math.max(1, choiceCount / 2)) {
    warnings.push(
      `${correctCount} of the ${choiceCount} choices are marked as correct. Put * only before a correct one.`,
    );
  }
  if (revealsCorrectChoices(prompt.choices ?? [], correct_choices ?? [])) {
    warnings.push(
      `A mark or list marker sets the correct choice apart. Players will see: ${prompt.choices?.join(' / ')}`,
    );
  }
  if (prompt.choices?.length === 1) warnings.push('There is only one choice. Put each choice on its own line.');
  if (connectedPlayerCount === 0)
    warnings.push('No player is connected. Whoever joins later cannot answer this question.');
  return warnings;
}

/**
 * @param {{text: string}[]} choices
 * @returns {string[] | undefined} `undefined` if `choices` is empty.
 */
function listTexts(choices) {
  return choices.length > 0 ? choices.map((choice) => choice.text) : undefined;
}

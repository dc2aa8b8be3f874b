import { checkChoice } from '../sdk/validation.js';

const BUZZER_TRAILING_MS = 1000;

/**
 * Converts the host page's form to a question body. The `*` marks go to `correct_choices` only, never to `prompt`.
 * @param {FormData} formData
 * @throws {RangeError} If a choice is empty or too long to be sent as an answer.
 */
export function parseQuestionForm(formData) {
  const lines = String(formData.get('choices'))
    .split(/[\r\n]/)
    .map((line) => line.trim())
    .filter((line) => line !== '');
  const choices = [...new Set(lines.map(parseChoice))];
  const correctChoices = lines.filter((line) => line.startsWith('*')).map(parseChoice);
  return {
    prompt: { text: String(formData.get('text')), choices: choices.length > 0 ? choices : undefined },
    answer_window_ms: Math.round(Number(formData.get('window_s')) * 1000),
    correct_choices: correctChoices.length > 0 ? correctChoices : undefined,
    close_after: formData.get('mode') === 'fastest' ? { answer_count: 1, trailing_ms: BUZZER_TRAILING_MS } : undefined,
  };
}

/** @param {string} line */
function parseChoice(line) {
  const choice = line.replace(/^\*\s*/, '');
  if (choice === '') throw new RangeError('choice must have text after its * mark');
  checkChoice(choice);
  return choice;
}

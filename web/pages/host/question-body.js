import { normalizeText, parseText, splitLines } from './text-input.js';
/** @import { Choice, QuestionDraft } from './question-draft.js' */

const BUZZER_TRAILING_MS = 1000;
const MAX_CHOICE_BYTES = 128;

/**
 * The correct answers go to `correct_choices` only, never to `prompt`.
 * @param {QuestionDraft} draft
 * @throws {RangeError} If a choice or an answer is missing, repeated or too long.
 */
export function createQuestionBody(draft) {
  const { kind } = draft;
  const choices = kind === 'choices' ? parseChoices(draft.choices) : [];
  const correctChoices =
    kind === 'choices' ? choices.filter((choice) => choice.isCorrect).map((choice) => choice.text) : listAnswers(draft);
  const canEndEarly = kind === 'choices' || kind === 'text';
  const isGraded = kind !== 'choices' || correctChoices.length > 0;
  return {
    prompt: {
      text: draft.text.trim(),
      choices: omitEmpty(choices.map((choice) => choice.text)),
      input: { choices: undefined, text: 'text', nearest: 'number', host: 'text' }[kind],
    },
    answer_window_ms: Math.round(Number(draft.window_s) * 1000),
    grading: kind === 'choices' ? undefined : kind,
    correct_choices: omitEmpty(correctChoices),
    close_after:
      canEndEarly && draft.mode === 'fastest' ? { answer_count: 1, trailing_ms: BUZZER_TRAILING_MS } : undefined,
    points: {
      win: Number(draft.win_points),
      // Without an answer key, every buzz would count as correct.
      correct: isGraded ? Number(draft.correct_points) : 0,
      speed: Number(draft.speed_points),
    },
    reveal: true,
    publish: draft.publish,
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
    warnings.push('No choice is marked as correct, so the fastest answer wins, whatever it is.');
  }
  if (prompt.choices?.length === 1) warnings.push('There is only one choice.');
  else if (prompt.choices && prompt.choices.length === correct_choices?.length) {
    warnings.push('Every choice is marked as correct.');
  }
  if (connectedPlayerCount === 0)
    warnings.push('No player is connected. Whoever joins later cannot answer this question.');
  return warnings;
}

/**
 * Returns the distinct lines of `input`.
 * @param {string} input
 * @throws {RangeError} If one is too long to be sent as an answer.
 */
export function parseAnswers(input) {
  return [...new Set(splitLines(input).map((line) => parseText('An answer', line, MAX_CHOICE_BYTES)))];
}

/** @param {QuestionDraft} draft A question with a typed answer. */
function listAnswers({ kind, answers: input }) {
  if (kind === 'host') return [];
  const answers = parseAnswers(input);
  if (answers.length === 0) throw new RangeError('The correct answer is missing.');
  if (kind === 'nearest' && (answers.length > 1 || !/^[^\p{L}\p{Sc}%]*\p{Nd}$/u.test(answers[0]))) {
    throw new RangeError(`The correct answer must be one number without a unit, but is “${answers.join(' | ')}”.`);
  }
  return answers;
}

/**
 * Omits the blank choices that are not marked as correct.
 * @param {Choice[]} choices
 */
function parseChoices(choices) {
  const texts = new Set();
  return choices.flatMap(({ text: input, isCorrect }, index) => {
    if (normalizeText(input) === '' && !isCorrect) return [];
    const text = parseText(`Choice ${index + 1}`, input, MAX_CHOICE_BYTES);
    if (texts.has(text)) throw new RangeError(`Choice ${index + 1} repeats “${text}”.`);
    texts.add(text);
    return [{ text, isCorrect }];
  });
}

/** @param {string[]} texts */
function omitEmpty(texts) {
  return texts.length > 0 ? texts : undefined;
}

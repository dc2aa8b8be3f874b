/** @typedef {{text: string, isCorrect: boolean}} Choice */

/**
 * A question that has not been asked. Its strings are the form's values.
 * @typedef {object} QuestionDraft
 * @property {string} text
 * @property {'choices' | 'text' | 'nearest' | 'host'} kind `choices` without any choice is a buzzer.
 * @property {Choice[]} choices Only for the kind `choices`.
 * @property {string} answers The accepted answers of `text`, one on each line, or the number of `nearest`.
 * @property {string} window_s
 * @property {'everyone' | 'fastest'} mode
 * @property {string} win_points
 * @property {string} correct_points
 * @property {string} speed_points
 * @property {'immediately' | 'on_release'} publish
 */

/** @type {QuestionDraft} */
export const DEFAULT_DRAFT = {
  text: 'Buzz now!',
  kind: 'choices',
  choices: [],
  answers: '',
  window_s: '10',
  mode: 'everyone',
  win_points: '1',
  correct_points: '1',
  speed_points: '0',
  publish: 'immediately',
};

/** Typing takes longer than a tap. */
export const TYPED_WINDOW_S = '30';

/**
 * Returns a draft with the settings of `draft`, and no content.
 * @param {QuestionDraft} draft
 * @returns {QuestionDraft}
 */
export function createBlankDraft(draft) {
  return { ...draft, text: draft.kind === 'choices' ? DEFAULT_DRAFT.text : '', choices: [], answers: '' };
}

/** @param {QuestionDraft} draft */
export function isBlankDraft(draft) {
  return hasSameContent(draft, createBlankDraft(draft));
}

/**
 * @param {QuestionDraft} left
 * @param {QuestionDraft} right
 */
export function hasSameContent(left, right) {
  const [leftContent, rightContent] = [left, right].map(({ text, choices, answers }) =>
    JSON.stringify([text, choices, answers]),
  );
  return leftContent === rightContent;
}

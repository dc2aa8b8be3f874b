import { createElement, createUserText } from '../shared/dom.js';

/**
 * Creates an item of a `ul.choices` element.
 * @param {{text: string, isCorrect?: boolean}} choice
 */
export function createChoiceItem({ text, isCorrect }) {
  return isCorrect
    ? createElement('li', { 'data-severity': 'success' }, '✓ ', createUserText(text))
    : createElement('li', {}, createUserText(text));
}

import { createElement } from '../shared/dom.js';
/** @import { Player } from '../../sdk/index.js' */

/** It keeps out units and words. The service decides what is a number. */
const NUMBER_ATTRIBUTES = {
  placeholder: 'A number',
  pattern: '[^\\p{L}\\p{Sc}%]*\\p{Nd}\\s*',
  title: 'A number, without a unit',
};

/**
 * Creates the form for a typed answer, which is timed until its submission.
 * @param {Player} player
 * @param {'text' | 'number'} kind
 */
export function createAnswerField(player, kind) {
  const input = createElement('input', {
    'aria-label': 'Your answer',
    required: '',
    dir: 'auto',
    autocomplete: 'off',
    autocorrect: 'off',
    enterkeyhint: 'send',
    // No `inputmode`: the numeric keypad of iOS has no minus sign.
    ...(kind === 'number' ? NUMBER_ATTRIBUTES : { placeholder: 'Your answer', pattern: '.*\\S.*' }),
  });
  const form = createElement(
    'form',
    { id: 'answer-form' },
    input,
    createElement('button', { class: 'primary' }, 'Send'),
  );
  input.addEventListener('input', () => input.setCustomValidity(''));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    try {
      player.answer(event, input.value.trim());
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
      input.setCustomValidity('This answer is too long.');
      input.reportValidity();
    }
  });
  return form;
}

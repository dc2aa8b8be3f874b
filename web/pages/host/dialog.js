import { addAction, showError } from '../console/actions.js';
import { isOutcomeUnknown } from '../console/error-text.js';
import { createElement, setText } from '../shared/dom.js';

const PENDING_TEXT = 'Sent. Waiting for the server… Closing this dialog does not cancel it.';
const UNCONFIRMED_TEXT =
  'The server did not confirm this, but it may still take effect. Closing this dialog does not cancel it.';

/**
 * Shows a modal dialog, and resolves when it closes. If `confirmation.action` fails, the dialog stays open with the
 * error and the user's input. A request cannot be recalled, so the dialog offers no cancellation once it may be applied.
 * @param {string} title
 * @param {(Node | string)[]} content Each string becomes a paragraph.
 * @param {{label: string | HTMLButtonElement, dismissLabel?: string, action?: () => Promise<unknown>}} [confirmation]
 *   `label` is the text of the confirming button, or the button itself.
 * @returns {Promise<boolean>} Whether the user confirmed, and the action succeeded.
 */
export function showDialog(title, content, confirmation) {
  const dismissLabel = confirmation ? (confirmation.dismissLabel ?? 'Cancel') : 'Close';
  const closeButton = createElement('button', { type: 'button' }, dismissLabel);
  const label = confirmation?.label;
  const confirmButton =
    typeof label === 'string' ? createElement('button', { class: 'primary' }, label) : (label ?? '');
  const status = createElement('p', { role: 'status', 'data-severity': 'warning', hidden: '' });
  const form = createElement(
    'form',
    { class: 'card' },
    createElement('h2', { dir: 'auto' }, title),
    ...content.map((item) => (typeof item === 'string' ? createElement('p', {}, item) : item)),
    createElement('p', { role: 'alert', hidden: '' }),
    status,
    createElement('div', { class: 'buttons' }, closeButton, confirmButton),
  );
  const dialog = createElement('dialog', { 'aria-label': title }, form);
  // The second click of a double click on the opening button must not land on one of the dialog's.
  dialog.addEventListener('click', (event) => event.detail > 1 && event.preventDefault(), { capture: true });
  closeButton.addEventListener('click', (event) => event.defaultPrevented || dialog.close());
  const showStatus = (/** @type {string} */ text) => {
    setText(status, text);
    closeButton.textContent = text === '' ? dismissLabel : 'Close';
  };
  let isUnconfirmed = false;
  addAction(form, async () => {
    if (confirmation?.action) showStatus(PENDING_TEXT);
    try {
      await confirmation?.action?.();
      dialog.close('confirmed');
    } catch (error) {
      if (!dialog.open) return showError(error);
      isUnconfirmed ||= isOutcomeUnknown(error);
      showStatus(isUnconfirmed ? UNCONFIRMED_TEXT : '');
      throw error;
    }
  });
  document.body.append(dialog);
  dialog.showModal();
  dialog.querySelector('input')?.select();
  return new Promise((resolve) =>
    dialog.addEventListener('close', () => {
      dialog.remove();
      resolve(dialog.returnValue === 'confirmed');
    }),
  );
}

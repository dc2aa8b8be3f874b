import { createElement, getElement, setText } from '../shared/dom.js';
import { describeError, isTransientError } from './error-text.js';

/** @type {Map<HTMLElement, unknown>} The errors that report an outage, by their alert. */
const transientErrors = new Map();

/**
 * @param {unknown} error `undefined` hides the alert.
 * @param {HTMLElement} [alert]
 */
export function showError(error, alert = getElement('error')) {
  setText(alert, error === undefined ? '' : describeError(error));
  if (isTransientError(error)) transientErrors.set(alert, error);
  else transientErrors.delete(alert);
}

/**
 * Runs `refresh`, and on success hides the transient errors from before its start. A later error stays, because the
 * responses to `refresh` may predate it.
 * @param {() => Promise<void>} refresh
 */
export async function clearTransientErrorsAfter(refresh) {
  const earlierErrors = [...transientErrors];
  await refresh();
  for (const [alert, error] of earlierErrors) {
    if (transientErrors.get(alert) === error) showError(undefined, alert);
  }
}

/**
 * Runs `action` when `element` is submitted or clicked, except while its previous run is pending. Meanwhile its button
 * has `aria-disabled`, which preserves the focus, unlike `disabled`. A form's own alert, or else the page's, shows its
 * error.
 * @param {HTMLElement} element
 * @param {() => unknown} action
 */
export function addAction(element, action) {
  const isForm = element instanceof HTMLFormElement;
  const alert = /** @type {HTMLElement | null} */ (element.querySelector('[role="alert"]')) ?? undefined;
  let isPending = false;
  element.addEventListener(isForm ? 'submit' : 'click', async (event) => {
    event.preventDefault();
    if (isPending) return;
    isPending = true;
    const button = event instanceof SubmitEvent ? event.submitter : element;
    button?.setAttribute('aria-disabled', 'true');
    showError(undefined, alert);
    try {
      await action();
    } catch (error) {
      showError(error, alert);
    }
    button?.removeAttribute('aria-disabled');
    isPending = false;
  });
}

/**
 * @param {Node | string} label
 * @param {Record<string, string>} attributes
 * @param {() => unknown} action
 */
export function createActionButton(label, attributes, action) {
  const button = createElement('button', { type: 'button', ...attributes }, label);
  addAction(button, action);
  return button;
}

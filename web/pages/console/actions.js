import { createElement, getElement, setText } from '../shared/dom.js';
import { describeError, isTransientError } from './error-text.js';

/** @type {Set<HTMLElement>} The alerts that report an outage. */
const transientAlerts = new Set();

/**
 * @param {unknown} error `undefined` hides the alert.
 * @param {HTMLElement} [alert]
 */
export function showError(error, alert = getElement('error')) {
  setText(alert, error === undefined ? '' : describeError(error));
  if (isTransientError(error)) transientAlerts.add(alert);
  else transientAlerts.delete(alert);
}

export function clearTransientErrors() {
  for (const alert of transientAlerts) showError(undefined, alert);
}

/**
 * Runs `action` when `element` is submitted or clicked, except while its previous run is pending. A form's own alert,
 * or else the page's, shows its error.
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
    showError(undefined, alert);
    try {
      await action();
    } catch (error) {
      showError(error, alert);
    }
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

/** @typedef {'success' | 'warning' | 'failure'} Severity */

/**
 * Returns the element with `id`, which must exist.
 * @param {string} id
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has id="${id}"`);
  return element;
}

/**
 * Creates an HTML element. String children become text nodes and are never parsed as markup.
 * @template {keyof HTMLElementTagNameMap} TagName
 * @param {TagName} tagName
 * @param {Record<string, string>} attributes
 * @param {(Node | string)[]} children
 */
export function createElement(tagName, attributes = {}, ...children) {
  return populateElement(document.createElement(tagName), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tagName
 * @param {Record<string, string>} attributes
 * @param {Node[]} children
 */
export function createSvgElement(tagName, attributes, ...children) {
  return populateElement(document.createElementNS('http://www.w3.org/2000/svg', tagName), attributes, children);
}

/**
 * Creates the content of a `dl.statistics` element.
 * @param {Record<string, string | number>} valuesByLabel
 */
export function createStatistics(valuesByLabel) {
  return Object.entries(valuesByLabel).map(([label, value]) =>
    createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value.toLocaleString('en'))),
  );
}

/**
 * Isolates a name or choice, so that its direction marks cannot reorder the text around it.
 * @param {string} text
 */
export function createUserText(text) {
  return createElement('bdi', {}, text);
}

/**
 * @param {string} text
 * @param {Severity} [severity]
 */
export function createBadge(text, severity) {
  return createElement('span', { class: 'badge', 'data-severity': severity ?? '' }, text);
}

/**
 * Replaces only the children of `parent` that differ, so that polling preserves the focus and a text selection.
 * Listeners are not compared: equal markup must imply equal behavior.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  const previousChildren = [...parent.children];
  for (const [index, child] of children.entries()) {
    const previous = previousChildren[index];
    if (!previous) parent.append(child);
    else if (!omitPendingState(previous).isEqualNode(child)) previous.replaceWith(child);
  }
  for (const surplus of previousChildren.slice(children.length)) surplus.remove();
}

/**
 * Returns `element`, or a copy of it without the `aria-disabled` attributes of buttons whose action is pending.
 * @param {Element} element
 */
function omitPendingState(element) {
  if (!element.hasAttribute('aria-disabled') && !element.querySelector('[aria-disabled]')) return element;
  const copy = /** @type {Element} */ (element.cloneNode(true));
  for (const node of [copy, ...copy.querySelectorAll('[aria-disabled]')]) node.removeAttribute('aria-disabled');
  return copy;
}

/**
 * Hides `element` if `text` is empty. An unchanged text is not written, so that a live region announces it once.
 * @param {HTMLElement} element
 * @param {string} [text]
 */
export function setText(element, text = '') {
  element.hidden = text === '';
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string>} attributes
 * @param {(Node | string)[]} children
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

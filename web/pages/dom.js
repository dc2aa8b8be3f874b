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
 * Isolates `playerId`, so that its direction marks cannot reorder the text around it.
 * @param {string} playerId
 */
export function createPlayerLabel(playerId) {
  return createElement('bdi', { class: 'truncated', title: playerId }, playerId);
}

/**
 * Replaces the children of `parent` only if they differ, so that polling preserves a text selection.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  const isUnchanged =
    parent.children.length === children.length &&
    children.every((child, index) => child.isEqualNode(parent.children[index]));
  if (!isUnchanged) parent.replaceChildren(...children);
}

/**
 * Shows `error` in the page's alert, or hides the alert if `error` is undefined.
 * @param {unknown} error
 */
export function setError(error) {
  getElement('error').hidden = error === undefined;
  getElement('error').textContent = error instanceof Error ? error.message : String(error ?? '');
}

/** @param {number} durationUs */
export function formatDuration(durationUs) {
  return `${(durationUs / 1000).toLocaleString('en', { minimumFractionDigits: 1, maximumFractionDigits: 1 })} ms`;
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

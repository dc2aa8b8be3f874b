/** Platforms report a double tap or click within about this time and distance. */
const MAX_INTERVAL_MS = 500;
const MAX_DISTANCE_PX = 40;

export const CONTROL_SELECTOR = 'button, a[href], summary, [role="button"]';

/** @typedef {PointerEvent | KeyboardEvent} PressEvent */

/** @type {{event: PressEvent, control: Element} | undefined} The last press of a control that was no repetition. */
let firstPress;

// A press can create the elements that are then bound, so it is recorded before any binding exists.
if (globalThis.document) watchPresses(document);

/** @param {Document} ownerDocument A repeated call for it has no effect. */
export function watchPresses(ownerDocument) {
  ownerDocument.addEventListener('pointerdown', recordPress, true);
  ownerDocument.addEventListener('keydown', recordPress, true);
}

/**
 * Unlike `instanceof`, this accepts the elements of other windows.
 * @param {EventTarget} target
 * @returns {target is HTMLElement}
 */
export function isElement(target) {
  return 'nodeType' in target && target.nodeType === Node.ELEMENT_NODE;
}

/**
 * Returns whether `event` repeats the press of another control, which the first press has replaced on the screen.
 * @param {PressEvent} event
 */
export function isRepeatedPress(event) {
  if (!firstPress || event.composedPath().includes(firstPress.control)) return false;
  const first = firstPress.event;
  if (event.view !== first.view) return false;
  if (event.timeStamp - first.timeStamp > MAX_INTERVAL_MS || firstPress.control.getClientRects().length > 0)
    return false;
  if ('key' in first) return 'key' in event && event.key === first.key;
  return 'clientX' in event && computeDistancePx(first, event) <= MAX_DISTANCE_PX;
}

/**
 * @param {PointerEvent} first
 * @param {PointerEvent} second
 */
export function computeDistancePx(first, second) {
  return Math.hypot(second.clientX - first.clientX, second.clientY - first.clientY);
}

/** @param {PressEvent} event */
function recordPress(event) {
  const control = event
    .composedPath()
    .filter(isElement)
    .find((target) => target.matches(CONTROL_SELECTOR));
  if (control && !isRepeatedPress(event)) firstPress = { event, control };
}

// A press counts if it began after the display, repeats no press of another control, and can no longer become a scroll.
import { computeDistancePx, CONTROL_SELECTOR, isRepeatedPress } from './double-press.js';
import { checkKeys } from './validation.js';

/** A touch that moves farther than this is a swipe. Browsers start to scroll at 8 to 15 px. */
const MAX_TAP_DISTANCE_PX = 15;

/**
 * A touch is timed from at most this long before its end. The server refuses an answer that is sent more than 1,000 ms
 * after its reaction time, and a longer limit would let a player start a press first and decide later.
 */
const MAX_TAP_DURATION_MS = 500;

const ACTIVATION_KEYS = [' ', 'Enter'];

/** @import { Press } from './round.js' */
/** @typedef {(inputAtMs: number) => Press | undefined} BeginPress */

/**
 * Reports the deliberate primary presses of `element`.
 * @param {HTMLElement | SVGElement} element
 * @param {string[]} keys Page-wide shortcuts, as `KeyboardEvent.key` values.
 * @param {BeginPress} beginPress
 * @returns {() => void} A function that removes the listeners. A touch that has begun still completes.
 */
export function bindElement(element, keys, beginPress) {
  if (!element?.ownerDocument) throw new TypeError(`element must be a DOM element, but is ${element}`);
  checkKeys(keys);
  const controller = new AbortController();
  const options = { signal: controller.signal };
  const { ownerDocument } = element;
  /** @type {GlobalEventHandlers} */
  const target = element;
  const isEnabled = () => element.getClientRects().length > 0 && !element.matches(':disabled, [aria-disabled="true"]');

  /** @param {PointerEvent} event */
  function handlePointerDown(event) {
    // On macOS, Control with the primary button opens the context menu.
    if (event.button !== 0 || event.ctrlKey || !isEnabled() || isRepeatedPress(event)) return;
    const canScroll = event.pointerType !== 'mouse' && getComputedStyle(element).touchAction !== 'none';
    if (canScroll) trackTouch(ownerDocument, event, beginPress);
    else beginPress(event.timeStamp)?.commit();
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    if (!isAnswerKey(event, element, keys) || !isEnabled()) return;
    // Suppresses the click that the browser would generate, also for a key that was held since before the prompt.
    event.preventDefault();
    if (event.type === 'keydown' && !event.repeat && !isRepeatedPress(event)) beginPress(event.timeStamp)?.commit();
  }

  /** @param {PointerEvent} event */
  function handleClick(event) {
    // Assistive technology activates an element without a pointer or key event.
    if ((event.detail === 0 || event.pointerType === '') && isEnabled()) beginPress(event.timeStamp)?.commit();
  }

  target.addEventListener('pointerdown', handlePointerDown, options);
  target.addEventListener('click', handleClick, options);
  ownerDocument.addEventListener('keydown', handleKey, options);
  ownerDocument.addEventListener('keyup', handleKey, options);
  return () => controller.abort();
}

/**
 * @param {KeyboardEvent} event
 * @param {Element} element
 * @param {string[]} keys
 */
function isAnswerKey(event, element, keys) {
  if (event.ctrlKey || event.metaKey || event.altKey) return false;
  const [focused] = event.composedPath();
  const isActivationKey = ACTIVATION_KEYS.includes(event.key);
  if (focused === element && isActivationKey) return true;
  if (focused instanceof HTMLElement) {
    if (focused.isContentEditable || focused.matches('input, textarea, select')) return false;
    if (isActivationKey && focused.matches(CONTROL_SELECTOR)) return false;
  }
  return keys.some((key) => key.toLowerCase() === event.key.toLowerCase());
}

/**
 * Commits a touch when it ends as a tap, and cancels it when it becomes a swipe or a pinch.
 * @param {Document} ownerDocument
 * @param {PointerEvent} start
 * @param {BeginPress} beginPress
 */
function trackTouch(ownerDocument, start, beginPress) {
  const press = beginPress(start.timeStamp);
  if (!press) return;
  const controller = new AbortController();
  // A resting finger must not keep the room waiting for the pass.
  const timer = setTimeout(press.release, MAX_TAP_DURATION_MS);

  /** @param {PointerEvent} event */
  const handlePointerEvent = (event) => {
    if (event.pointerId !== start.pointerId) return;
    const isSwipe = event.type === 'pointercancel' || computeDistancePx(start, event) > MAX_TAP_DISTANCE_PX;
    if (!isSwipe && event.type !== 'pointerup') return;
    controller.abort();
    clearTimeout(timer);
    if (isSwipe) press.release();
    else press.commit(Math.max(0, event.timeStamp - start.timeStamp - MAX_TAP_DURATION_MS));
  };

  for (const type of /** @type {const} */ (['pointermove', 'pointerup', 'pointercancel'])) {
    ownerDocument.addEventListener(type, handlePointerEvent, { capture: true, signal: controller.signal });
  }
}

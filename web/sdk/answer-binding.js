/** A touch that moves farther than this is a swipe. Browsers start to scroll at 8 to 15 px. */
const MAX_TAP_DISTANCE_PX = 15;

/**
 * A stationary touch answers after this time. The server refuses an answer that is sent more than 1,000 ms after its
 * reaction time, and a longer limit would let a player start a press first and decide later.
 */
const MAX_TAP_DURATION_MS = 500;

const ACTIVATION_KEYS = [' ', 'Enter'];

/** @import { Press } from './round.js' */
/** @typedef {(inputEvent: Event) => Press | undefined} BeginPress */

/**
 * Reports the deliberate primary presses of `element`.
 * @param {HTMLElement | SVGElement} element
 * @param {string[]} keys Page-wide shortcuts, as `KeyboardEvent.key` values.
 * @param {BeginPress} beginPress
 * @returns {() => void} A function that removes the listeners. A touch that has begun still completes.
 */
export function bindElement(element, keys, beginPress) {
  const controller = new AbortController();
  const options = { signal: controller.signal };
  const { ownerDocument } = element;
  /** @type {GlobalEventHandlers} */
  const target = element;
  const isEnabled = () => element.getClientRects().length > 0 && !element.matches(':disabled, [aria-disabled="true"]');

  /** @param {PointerEvent} event */
  function handlePointerDown(event) {
    // On macOS, Control with the primary button opens the context menu.
    if (event.button !== 0 || event.ctrlKey || !isEnabled()) return;
    const press = beginPress(event);
    if (!press) return;
    if (event.pointerType === 'mouse' || getComputedStyle(element).touchAction === 'none') press.commit();
    else trackTouch(ownerDocument, event, press);
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    if (!isAnswerKey(event, element, keys) || !isEnabled()) return;
    // Suppresses the click that the browser would generate, also for a key that was held since before the prompt.
    event.preventDefault();
    if (event.type === 'keydown' && !event.repeat) beginPress(event)?.commit();
  }

  /** @param {PointerEvent} event */
  function handleClick(event) {
    // Assistive technology activates an element without a pointer or key event.
    if ((event.detail === 0 || event.pointerType === '') && isEnabled()) beginPress(event)?.commit();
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
    if (isActivationKey && focused.matches('button, a[href], summary, [role="button"]')) return false;
  }
  return keys.some((key) => key.toLowerCase() === event.key.toLowerCase());
}

/**
 * Commits `press` if the touch turns out to be a tap, and cancels it if it turns out to be a swipe or a pinch.
 * @param {Document} ownerDocument
 * @param {PointerEvent} start
 * @param {Press} press
 */
function trackTouch(ownerDocument, start, press) {
  const controller = new AbortController();
  const timer = setTimeout(() => endTouch(press.commit), MAX_TAP_DURATION_MS);

  /** @param {() => void} settlePress */
  function endTouch(settlePress) {
    controller.abort();
    clearTimeout(timer);
    settlePress();
  }

  /** @param {PointerEvent} event */
  function handlePointerEvent(event) {
    if (event.pointerId !== start.pointerId) return;
    const distancePx = Math.hypot(event.clientX - start.clientX, event.clientY - start.clientY);
    if (event.type === 'pointercancel' || distancePx > MAX_TAP_DISTANCE_PX) endTouch(press.cancel);
    else if (event.type === 'pointerup') endTouch(press.commit);
  }

  for (const type of /** @type {const} */ (['pointermove', 'pointerup', 'pointercancel'])) {
    ownerDocument.addEventListener(type, handlePointerEvent, { capture: true, signal: controller.signal });
  }
}

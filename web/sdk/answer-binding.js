// A press counts if it began after the display, repeats no press of another control, and can no longer become a scroll.
import { computeDistancePx, CONTROL_SELECTOR, isElement, isRepeatedPress, watchPresses } from './double-press.js';
import { getInputTimeMs } from './input-time.js';
import { checkKeys } from './validation.js';

/** A touch that can pan and moves farther than this is a swipe. Browsers start to scroll at 8 to 15 px. */
const MAX_TAP_DISTANCE_PX = 15;

/**
 * A touch is timed from at most this long before its end. The server refuses an answer that is sent more than 1,000 ms
 * after its reaction time, and a longer limit would let a player start a press first and decide later.
 */
const MAX_TAP_DURATION_MS = 500;

/** A touch that begins within this time of a scroll event may only have stopped the scroll. */
const SCROLL_SETTLE_MS = 100;

/** A scroll also ends after this many frames without a scroll event, because `scrollend` does not follow every one. */
const SCROLL_SETTLE_FRAME_COUNT = 10;

/** The `pointerdown` and `touchstart` of one touch have timestamps within this time. */
const MAX_EVENT_SKEW_MS = 50;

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
  /** @type {GlobalEventHandlers} */
  const target = element;
  const isEnabled = () => element.getClientRects().length > 0 && !element.matches(':disabled, [aria-disabled="true"]');
  const allowsScroll = () => getComputedStyle(element).touchAction !== 'none';
  let pointerDownTimeStamp = -Infinity;
  let scrollTimeStamp = -Infinity;
  /** Positive until the scroll ends. Scroll events come only with frames, so their age does not show that. */
  let remainingScrollFrameCount = 0;
  let scrollFrameId = 0;

  /** @param {PointerEvent} event */
  function handlePointerDown(event) {
    pointerDownTimeStamp = event.timeStamp;
    // On macOS, Control with the primary button opens the context menu.
    if (event.button !== 0 || event.ctrlKey || !isEnabled() || isRepeatedPress(event)) return;
    const canScroll = event.pointerType !== 'mouse' && allowsScroll();
    const wasScrolling = remainingScrollFrameCount > 0;
    const hasScrolled = () => wasScrolling || event.timeStamp - scrollTimeStamp < SCROLL_SETTLE_MS;
    if (canScroll) trackTouch(element, event, beginPress, hasScrolled);
    else beginPress(getInputTimeMs(event))?.commit();
  }

  /**
   * While one finger is in a scroll gesture, even with nothing to scroll, the others cause no pointer events.
   * @param {TouchEvent} event
   */
  function handleTouchStart(event) {
    if (event.touches.length < 2 || event.timeStamp - pointerDownTimeStamp <= MAX_EVENT_SKEW_MS) return;
    if (isEnabled() && !allowsScroll()) beginPress(getInputTimeMs(event))?.commit();
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    if (!isAnswerKey(event, element, keys) || !isEnabled()) return;
    // Suppresses the click that the browser would generate, also for a key that was held since before the prompt.
    event.preventDefault();
    if (event.type === 'keydown' && !event.repeat && !isRepeatedPress(event))
      beginPress(getInputTimeMs(event))?.commit();
  }

  /** @param {PointerEvent} event */
  function handleClick(event) {
    // Assistive technology activates an element without a pointer or key event.
    if ((event.detail === 0 || event.pointerType === '') && isEnabled()) beginPress(getInputTimeMs(event))?.commit();
  }

  /** @param {Event} event */
  function recordScroll(event) {
    scrollTimeStamp = event.timeStamp;
    countDownScrollFrames(event.type === 'scroll' ? SCROLL_SETTLE_FRAME_COUNT : 0);
  }

  /** @param {number} frameCount */
  function countDownScrollFrames(frameCount) {
    remainingScrollFrameCount = frameCount;
    cancelAnimationFrame(scrollFrameId);
    if (frameCount > 0) scrollFrameId = requestAnimationFrame(() => countDownScrollFrames(frameCount - 1));
  }

  /** An element can be bound before its insertion, or move later. Adding a listener again has no effect. */
  function observeAncestors() {
    // The document of a template's content has no window, and gets no input.
    const ownerDocument = element.ownerDocument.defaultView ? element.ownerDocument : document;
    watchPresses(ownerDocument);
    ownerDocument.addEventListener('keydown', handleKey, options);
    ownerDocument.addEventListener('keyup', handleKey, options);
    ownerDocument.addEventListener('pointerdown', observeAncestors, { ...options, capture: true });
    for (const ancestor of listScrollAncestors(element)) {
      for (const type of ['scroll', 'scrollend']) ancestor.addEventListener(type, recordScroll, options);
    }
  }

  target.addEventListener('pointerdown', handlePointerDown, options);
  target.addEventListener('touchstart', handleTouchStart, { ...options, passive: true });
  target.addEventListener('click', handleClick, options);
  target.addEventListener('pointerover', observeAncestors, options);
  target.addEventListener('focus', observeAncestors, options);
  observeAncestors();
  requestAnimationFrame(observeAncestors);
  return () => controller.abort();
}

/**
 * Lists everything whose scrolling moves `element`, across slots, shadow roots and same-origin frames.
 * @param {Element} element
 * @returns {Generator<EventTarget>}
 */
function* listScrollAncestors(element) {
  for (let node = /** @type {any} */ (element); node;) {
    yield node;
    const { defaultView: view } = node;
    if (view?.visualViewport) yield view.visualViewport;
    node =
      node.assignedSlot ??
      node.parentNode ??
      (node.nodeType === Node.DOCUMENT_FRAGMENT_NODE ? node.host : view?.frameElement);
  }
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
  if (isElement(focused)) {
    if (focused.isContentEditable || focused.matches('input, textarea, select')) return false;
    if (isActivationKey && (focused.matches(CONTROL_SELECTOR) || isUnplayedSound(focused))) return false;
  }
  return keys.some((key) => key.toLowerCase() === event.key.toLowerCase());
}

/**
 * A sound keeps the focus after its start, when the key must answer again.
 * @param {Element} element
 */
function isUnplayedSound(element) {
  const { paused, played } = /** @type {HTMLAudioElement} */ (element);
  return element.matches('audio[controls]') && paused && played.length === 0;
}

/**
 * Commits a touch when it ends as a tap, and cancels it when it becomes a swipe or a pinch. A touch stays a tap for as
 * long as it is inside `element`, and moves only in directions in which it cannot pan.
 * @param {Element} element
 * @param {PointerEvent} start
 * @param {BeginPress} beginPress
 * @param {() => boolean} hasScrolled Whether an ancestor scrolled during the touch or just before it.
 */
function trackTouch(element, start, beginPress, hasScrolled) {
  const press = beginPress(getInputTimeMs(start));
  if (!press) return;
  const { ownerDocument } = element;
  const { touchAction } = getComputedStyle(element);
  const pansOnlyVertically = /^pan-y( pinch-zoom)?$/.test(touchAction);
  const controller = new AbortController();
  // A resting finger must not keep the room waiting for the pass.
  const timer = setTimeout(press.release, MAX_TAP_DURATION_MS);

  /** @param {PointerEvent} event */
  const handlePointerEvent = (event) => {
    if (event.pointerId !== start.pointerId) return;
    const hasMoved = computeDistancePx(start, event) > MAX_TAP_DISTANCE_PX;
    const mayPan = pansOnlyVertically
      ? Math.abs(event.clientY - start.clientY) > MAX_TAP_DISTANCE_PX
      : touchAction !== 'pinch-zoom';
    const isSwipe = event.type === 'pointercancel' || (hasMoved && (mayPan || !containsPointer(element, event)));
    if (!isSwipe && event.type !== 'pointerup') return;
    controller.abort();
    const commitPress = () => press.commit(Math.max(0, event.timeStamp - start.timeStamp - MAX_TAP_DURATION_MS));
    if (!isSwipe && hasScrolled()) return runOnClick(ownerDocument, commitPress);
    clearTimeout(timer);
    if (isSwipe) press.release();
    else commitPress();
  };

  for (const type of /** @type {const} */ (['pointermove', 'pointerup', 'pointercancel'])) {
    ownerDocument.addEventListener(type, handlePointerEvent, { capture: true, signal: controller.signal });
  }
}

/**
 * @param {Element} element
 * @param {PointerEvent} event
 */
function containsPointer(element, { clientX, clientY }) {
  const { left, right, top, bottom } = element.getBoundingClientRect();
  return clientX >= left && clientX <= right && clientY >= top && clientY <= bottom;
}

/**
 * Runs `callback` if the touch that has just ended causes a click. Browsers omit it for a touch that stopped a scroll.
 * @param {Document} ownerDocument
 * @param {() => void} callback
 */
function runOnClick(ownerDocument, callback) {
  const controller = new AbortController();
  const options = { capture: true, once: true, signal: controller.signal };
  ownerDocument.addEventListener('click', callback, options);
  ownerDocument.addEventListener('pointerdown', () => controller.abort(), options);
  setTimeout(() => controller.abort(), MAX_TAP_DURATION_MS);
}

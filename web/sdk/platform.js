// What differs between the SDK's environments. Node.js has neither a document nor animation frames. React Native has no
// document, `crypto` or `reportError`; older versions also lack `EventTarget`, `TextDecoder` and a listener's `signal` option.

/** Without a document, the player counts as visible. */
export function isPageHidden() {
  return globalThis.document?.hidden ?? false;
}

/** A prerendered page shares `localStorage` with the visible one, but its WebSockets do not connect. */
export function isPrerendering() {
  return Reflect.get(globalThis.document ?? {}, 'prerendering') === true;
}

/** @param {() => void} callback Runs now, or when the user opens this prerendered page. */
export function runWhenActivated(callback) {
  if (isPrerendering()) document.addEventListener('prerenderingchange', callback, { once: true });
  else callback();
}

/** Returns whether an animation frame will show when a prompt appears. Otherwise timing starts when its listeners return. */
export function expectsAnimationFrame() {
  return typeof requestAnimationFrame === 'function' && !isPageHidden();
}

/** Returns an ID that must be unique, but need not be secret. `crypto.randomUUID()` is unavailable on most http: origins. */
export function generateSessionId() {
  const words =
    globalThis.crypto?.getRandomValues(new Uint32Array(4)) ?? new Uint32Array(4).map(() => Math.random() * 2 ** 32);
  return Array.from(words, (word) => word.toString(36)).join('-');
}

/**
 * Passes `error` to the platform's handler of uncaught exceptions, and returns.
 * @param {unknown} error
 */
export function reportUncaughtError(error) {
  if (typeof reportError === 'function') return reportError(error);
  queueMicrotask(() => {
    throw error;
  });
}

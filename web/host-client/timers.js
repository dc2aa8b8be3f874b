/** @type {WeakMap<AbortSignal, Set<AbortController>>} */
const dependentsBySignal = new WeakMap();

/** @this {AbortSignal} */
function abortDependents() {
  for (const controller of dependentsBySignal.get(this) ?? []) controller.abort(this.reason);
}

/**
 * Aborts `controller` when `signal` aborts. All controllers share one listener, because Node.js warns above ten.
 * @param {AbortSignal} signal
 * @param {AbortController} controller
 * @returns {() => void} Ends the forwarding.
 */
function forwardAbort(signal, controller) {
  const dependents = dependentsBySignal.get(signal) ?? new Set();
  if (dependents.size === 0) signal.addEventListener('abort', abortDependents);
  dependentsBySignal.set(signal, dependents.add(controller));
  return () => {
    dependents.delete(controller);
    if (dependents.size === 0) signal.removeEventListener('abort', abortDependents);
  };
}

/**
 * Runs `operation` with a signal that aborts after `timeoutMs`, or when `signal` does. In Node.js 20,
 * `AbortSignal.any` would retain memory for each call for as long as `signal` lives.
 * @template T
 * @param {number} timeoutMs
 * @param {AbortSignal | undefined} signal
 * @param {(signal: AbortSignal) => Promise<T>} operation
 */
export async function runWithTimeout(timeoutMs, signal, operation) {
  signal?.throwIfAborted();
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(new Error(`timeout after ${Math.round(timeoutMs)} ms`)), timeoutMs);
  const stopForwarding = signal && forwardAbort(signal, controller);
  try {
    return await operation(controller.signal);
  } finally {
    clearTimeout(timer);
    stopForwarding?.();
  }
}

/**
 * @param {number} durationMs
 * @param {AbortSignal} [signal] Rejects the promise with its reason.
 */
export async function sleep(durationMs, signal) {
  await runWithTimeout(durationMs, signal, (timeout) => new Promise((resolve) => (timeout.onabort = resolve)));
  signal?.throwIfAborted();
}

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
  const forwardAbort = () => controller.abort(signal?.reason);
  const timer = setTimeout(() => controller.abort(new Error(`timeout after ${Math.round(timeoutMs)} ms`)), timeoutMs);
  signal?.addEventListener('abort', forwardAbort);
  try {
    return await operation(controller.signal);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener('abort', forwardAbort);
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

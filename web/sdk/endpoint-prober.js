/**
 * Keeps failed WebSocket handshakes rare. After failures, Firefox delays further handshakes by up to 60 s and Chromium by
 * up to 5 s. Neither delays HTTP requests.
 */
export class EndpointProber {
  /** @type {Set<string>} */
  #failedEndpoints = new Set();
  #retryCount = 0;

  /** @param {string} endpoint */
  recordFailure(endpoint) {
    this.#failedEndpoints.add(endpoint);
  }

  /**
   * Returns whether `endpoint` takes players, or `undefined` if its handshake should start without a probe.
   * @param {string} endpoint A WebSocket URL. Its own path is requested, since a proxy may forward no other.
   * @param {AbortSignal} signal
   */
  probeIfNeeded(endpoint, signal) {
    if (!this.#failedEndpoints.has(endpoint)) return undefined;
    // The page's Content-Security-Policy may block probes. This interval grows faster than Firefox's delay (1.5 times).
    if (Number.isInteger(Math.log2(++this.#retryCount))) return undefined;
    return fetch(endpoint.replace(/^ws/i, 'http'), { cache: 'no-store', signal }).then(
      ({ status }) => status < 500 && status !== 429,
      () => false,
    );
  }
}

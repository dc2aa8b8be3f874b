const PROBE_TIMEOUT_MS = 4000;

/**
 * Tests endpoints over HTTP. Browsers queue WebSocket handshakes to one address, and delay them after failures by up to
 * 60 s. They do neither to HTTP requests.
 */
export class EndpointProber {
  /** The time of the first probe since `cancelProbes`, or `Infinity`. */
  startedAtMs = Infinity;
  /** @type {Set<AbortController>} */
  #pendingProbes = new Set();
  #onResult;

  /** @param {(endpoint: string, isAvailable: boolean) => void} onResult Not called for a canceled probe. */
  constructor(onResult) {
    this.#onResult = onResult;
  }

  /** @param {string} endpoint A WebSocket URL. Its own path is requested, since a proxy may forward no other. */
  async probeEndpoint(endpoint) {
    this.startedAtMs = Math.min(this.startedAtMs, performance.now());
    const controller = new AbortController();
    this.#pendingProbes.add(controller);
    const timer = setTimeout(() => controller.abort(), PROBE_TIMEOUT_MS);
    const url = endpoint.replace(/^ws/i, 'http');
    const isAvailable = await fetch(url, { cache: 'no-store', signal: controller.signal }).then(
      ({ status }) => status < 500 && status !== 429,
      () => false,
    );
    clearTimeout(timer);
    if (this.#pendingProbes.delete(controller)) this.#onResult(endpoint, isAvailable);
  }

  cancelProbes() {
    this.startedAtMs = Infinity;
    for (const controller of this.#pendingProbes) controller.abort();
    this.#pendingProbes.clear();
  }
}

/** Multiplied by the endpoint count, so that a longer list does not raise the session's dial rate. */
const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 2000;

/** A session's endpoints in dial order, each with its backoff. */
export class EndpointList {
  #configuredUrls;
  #discoversEndpoints;
  #urls;
  /** @type {Map<string, {durationMs: number, endMs: number}>} */
  #backoffs = new Map();

  /**
   * @param {string[]} configuredUrls
   * @param {boolean} discoversEndpoints
   */
  constructor(configuredUrls, discoversEndpoints) {
    this.#configuredUrls = [...configuredUrls];
    this.#urls = new Set(configuredUrls);
    this.#discoversEndpoints = discoversEndpoints;
  }

  get size() {
    return this.#urls.size;
  }

  listUrls() {
    return [...this.#urls];
  }

  /** @param {string[]} urls */
  setAnnouncedUrls(urls) {
    if (this.#discoversEndpoints && urls.length > 0) this.#urls = new Set([...urls, ...this.#configuredUrls]);
  }

  /** @param {string[]} urls */
  prependUrls(urls) {
    this.#urls = new Set([...urls.filter((url) => this.#discoversEndpoints || this.#urls.has(url)), ...this.#urls]);
  }

  /** @param {string} url */
  moveToFront(url) {
    if (this.#urls.has(url)) this.prependUrls([url]);
  }

  /** @param {string} url */
  moveToEnd(url) {
    if (this.#urls.delete(url)) this.#urls.add(url);
  }

  clearBackoffs() {
    this.#backoffs.clear();
  }

  /** @param {string} url */
  getBackoffEndMs(url) {
    return this.#backoffs.get(url)?.endMs ?? -Infinity;
  }

  /**
   * Starts a backoff, which doubles unless the previous one ended long ago.
   * @param {string} url
   * @param {number} jitter In [0.5, 1].
   */
  recordDial(url, jitter) {
    const nowMs = performance.now();
    const previous = this.#backoffs.get(url);
    const isRetry = previous && nowMs < previous.endMs + MAX_BACKOFF_MS;
    const durationMs = Math.min(MAX_BACKOFF_MS, isRetry ? 2 * previous.durationMs : INITIAL_BACKOFF_MS * this.size);
    this.#backoffs.set(url, { durationMs, endMs: nowMs + durationMs * jitter });
    this.moveToEnd(url);
  }
}

const EXCLUSION_MS = 5000;
/** Firefox delays a handshake by less than 1 s after this many failures, and a probe can cost 3 round trips. */
const FAILURE_COUNT_THRESHOLD = 3;

/**
 * The sequence numbers order the events of all endpoints; 0 means never.
 * @typedef {object} EndpointHistory
 * @property {number} failureCount Since the session's last completed join.
 * @property {number} useSequence
 * @property {number} failureSequence
 * @property {number} exclusionSequence
 * @property {number} excludedUntilMs
 */

/** A session's endpoints, and the recent results of connecting to each. */
export class EndpointList {
  #configuredUrls;
  #discoversEndpoints;
  #urls;
  /** @type {Map<string, EndpointHistory>} */
  #histories = new Map();
  #sequence = 0;

  /**
   * @param {string[]} configuredUrls
   * @param {boolean} discoversEndpoints
   */
  constructor(configuredUrls, discoversEndpoints) {
    this.#configuredUrls = this.#urls = [...new Set(configuredUrls)];
    this.#discoversEndpoints = discoversEndpoints;
  }

  get size() {
    return this.#urls.length;
  }

  /** @param {string[]} urls */
  setAnnounced(urls) {
    if (this.#discoversEndpoints && urls.length > 0) this.#urls = [...new Set([...urls, ...this.#configuredUrls])];
  }

  /** Returns the endpoints that are not excluded, least recently used first. */
  listCandidates() {
    return this.#urls
      .filter((url) => !this.#isExcluded(url))
      .sort((left, right) => this.#getHistory(left).useSequence - this.#getHistory(right).useSequence);
  }

  /**
   * Whether joins or probes of `url` have failed repeatedly since the session's last completed join.
   * @param {string} url
   */
  hasFailed(url) {
    return this.#getHistory(url).failureCount >= FAILURE_COUNT_THRESHOLD;
  }

  /** @param {string} url */
  recordUse(url) {
    this.#getHistory(url).useSequence = ++this.#sequence;
  }

  /** @param {string} url */
  recordFailure(url) {
    const history = this.#getHistory(url);
    history.failureCount++;
    history.failureSequence = ++this.#sequence;
  }

  recordWelcome() {
    for (const history of this.#histories.values()) history.failureCount = 0;
  }

  /**
   * Excludes `url` for `EXCLUSION_MS`, or until every other endpoint has failed or been excluded.
   * @param {string} url
   */
  excludeEndpoint(url) {
    const history = this.#getHistory(url);
    history.exclusionSequence = ++this.#sequence;
    history.excludedUntilMs = performance.now() + EXCLUSION_MS;
  }

  /** @param {string} url */
  #isExcluded(url) {
    const { exclusionSequence, excludedUntilMs } = this.#getHistory(url);
    return (
      performance.now() < excludedUntilMs &&
      this.#urls
        .map((otherUrl) => this.#getHistory(otherUrl))
        .some((other) => Math.max(other.failureSequence, other.exclusionSequence) < exclusionSequence)
    );
  }

  /** @param {string} url */
  #getHistory(url) {
    let history = this.#histories.get(url);
    if (!history) {
      history = { failureCount: 0, useSequence: 0, failureSequence: 0, exclusionSequence: 0, excludedUntilMs: 0 };
      this.#histories.set(url, history);
    }
    return history;
  }
}

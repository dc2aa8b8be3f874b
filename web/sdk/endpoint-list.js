const EXCLUSION_MS = 5000;

/**
 * The sequence numbers order the events of all endpoints; 0 means never.
 * @typedef {object} EndpointHistory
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
  #welcomeSequence = 0;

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
   * Whether a join or probe of `url` has failed since the session's last completed join.
   * @param {string} url
   */
  hasFailed(url) {
    return this.#getHistory(url).failureSequence > this.#welcomeSequence;
  }

  /** @param {string} url */
  recordUse(url) {
    this.#getHistory(url).useSequence = ++this.#sequence;
  }

  /** @param {string} url */
  recordFailure(url) {
    this.#getHistory(url).failureSequence = ++this.#sequence;
  }

  recordWelcome() {
    this.#welcomeSequence = ++this.#sequence;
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
      history = { useSequence: 0, failureSequence: 0, exclusionSequence: 0, excludedUntilMs: 0 };
      this.#histories.set(url, history);
    }
    return history;
  }
}

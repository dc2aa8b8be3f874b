/** @import { Welcome } from './messages.js' */

/** Multiplied by the endpoint count, so that a longer list does not raise the session's dial rate. */
const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 2000;
/** The handshakes of clients without a seat must leave room for those of seated players. */
const MAX_UNSEATED_BACKOFF_MS = 20_000;
/** A load balancer passes some standby attempts to the main connection's node. */
const BALANCER_STANDBY_ATTEMPT_COUNT = 3;

const removeQuery = (/** @type {string} */ url) => url.split('?')[0];
const getOrigin = (/** @type {string} */ url) => removeQuery(url).split('/')[2];
const getHost = (/** @type {string} */ url) => getOrigin(url)?.replace(/:\d+$/, '');

/** A session's endpoints in dial order, each with its backoff. */
export class EndpointList {
  #configuredUrls;
  #discoversEndpoints;
  #urls;
  /** Whether the latest welcome came through an origin that it does not announce, so that those may be unreachable. */
  #isBehindProxy = false;
  #isSeatRefused = false;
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

  /**
   * Returns whether `url` may be a load balancer's: the only one known to work, apart from a routing hint in its query.
   * @param {string} url
   */
  isBalancerUrl(url) {
    const workingUrls = this.#isBehindProxy ? this.#configuredUrls : this.listUrls();
    return workingUrls.every((other) => removeQuery(other) === removeQuery(url));
  }

  /**
   * Returns whether one proxy may carry the connections to `url` and to another node.
   * @param {string} url
   */
  isSharedHost(url) {
    return this.isBalancerUrl(url) || this.listUrls().some((other) => other !== url && getHost(other) === getHost(url));
  }

  /** Returns the first balancer URL, of which there must be one, and moves it to the end. */
  rotateBalancerUrls() {
    const [url] = this.listUrls().filter((other) => this.isBalancerUrl(other));
    this.moveToEnd(url);
    return url;
  }

  /**
   * Returns whether `url` is a balancer's, beside announced URLs that may be unreachable.
   * @param {string} url
   */
  isOnlyProvenUrl(url) {
    return this.#isBehindProxy && this.isBalancerUrl(url);
  }

  /**
   * Returns the URLs for the standby of `main`, in dial order.
   * @param {string[]} offeredUrls
   * @param {{dialedUrl: string, endpoint: string}} main
   */
  listStandbyUrls(offeredUrls, { dialedUrl, endpoint }) {
    const lists = [this.#filterPermittedUrls(offeredUrls), this.#configuredUrls];
    if (this.#isBehindProxy) lists.reverse();
    const urls = [...new Set(lists.flat())].filter((url) => url !== dialedUrl && url !== endpoint);
    if (this.isOnlyProvenUrl(dialedUrl)) {
      urls.unshift(...Array(BALANCER_STANDBY_ATTEMPT_COUNT).fill(dialedUrl));
    }
    return urls.length > 0 ? urls : [dialedUrl];
  }

  /**
   * Records the endpoints of a welcome that came through `dialedUrl`.
   * @param {Welcome} welcome
   * @param {string} dialedUrl
   */
  setAnnouncedUrls({ endpoints, endpoint }, dialedUrl) {
    const announcedUrls = endpoint ? [endpoint, ...endpoints] : endpoints;
    this.#isBehindProxy =
      this.#configuredUrls.includes(dialedUrl) && announcedUrls.every((url) => getOrigin(url) !== getOrigin(dialedUrl));
    const urls = this.#filterPermittedUrls(endpoints);
    const keepsConfiguredOrder = !this.#discoversEndpoints && urls.every((url) => this.#configuredUrls.includes(url));
    if (urls.length > 0 && !keepsConfiguredOrder) this.#urls = new Set([...urls, ...this.#configuredUrls]);
  }

  /** @param {string[]} urls */
  prependUrls(urls) {
    this.#urls = new Set([...this.#filterPermittedUrls(urls), ...this.#urls]);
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

  /**
   * While `isRefused`, backoffs grow longer. Those end with the refusal.
   * @param {boolean} isRefused
   */
  setSeatRefused(isRefused) {
    if (this.#isSeatRefused && !isRefused) this.clearBackoffs();
    this.#isSeatRefused = isRefused;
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
    const maxDurationMs = this.#isSeatRefused ? MAX_UNSEATED_BACKOFF_MS : MAX_BACKOFF_MS;
    const durationMs = Math.min(maxDurationMs, isRetry ? 2 * previous.durationMs : INITIAL_BACKOFF_MS * this.size);
    this.#backoffs.set(url, { durationMs, endMs: nowMs + durationMs * jitter });
    this.moveToEnd(url);
  }

  /**
   * Without discovery, the server may only add a routing hint to a configured URL that has no query.
   * @param {string[]} urls
   */
  #filterPermittedUrls(urls) {
    const isConfigured = (/** @type {string} */ url) => this.#configuredUrls.includes(url);
    return urls.filter((url) => this.#discoversEndpoints || isConfigured(url) || isConfigured(removeQuery(url)));
  }
}

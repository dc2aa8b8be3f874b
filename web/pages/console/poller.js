import { createElement, getElement, updateChildren } from '../shared/dom.js';
import { clearTransientErrorsAfter } from './actions.js';
import { PAGE_BASE_URL } from './cluster-connection.js';
import { describeError, isTransientError } from './error-text.js';
import { updateNavigationLinks } from './navigation.js';
/** @import { ClusterConnection } from './cluster-connection.js' */

const STALE_AFTER_MS = 3500;
const NOTICE_INTERVAL_MS = 250;
const NODE_CHECK_INTERVAL_MS = 1000;
const MAX_STATUS_AGE_MS = 60_000;

/** Refreshes a view periodically, and tells the user while its data is stale or comes from another node. */
export class Poller {
  /** Between the starts of two refreshes. */
  intervalMs = 1000;
  #connection;
  #refreshView;
  #signal;
  /** @type {Promise<void>} Refreshes run one at a time, so that an older response never overwrites a newer one. */
  #lastRefresh = Promise.resolve();
  /** @type {number | undefined} The start of the first refresh after the last successful one. */
  #pendingSinceMs;
  /** @type {unknown} */
  #error;
  #isStale = false;

  /**
   * @param {ClusterConnection} connection
   * @param {() => Promise<void>} refreshView
   * @param {AbortSignal} [signal] Stops the polling.
   */
  constructor(connection, refreshView, signal) {
    this.#connection = connection;
    this.#refreshView = refreshView;
    this.#signal = signal;
  }

  start() {
    this.#repeatTask(
      () => this.refreshNow(),
      () => this.intervalMs,
    );
    this.#repeatTask(
      () => this.#checkNodes(),
      () => NODE_CHECK_INTERVAL_MS,
    );
    this.#repeatTask(
      () => this.#showNotices(),
      () => NOTICE_INTERVAL_MS,
    );
  }

  /** Resolves after a refresh that began after this call. Never rejects. */
  refreshNow() {
    this.#lastRefresh = this.#lastRefresh.then(async () => {
      this.#pendingSinceMs ??= performance.now();
      try {
        await clearTransientErrorsAfter(this.#refreshView);
        [this.#pendingSinceMs, this.#error, this.#isStale] = [undefined, undefined, false];
      } catch (error) {
        this.#error = error;
      }
    });
    return this.#lastRefresh;
  }

  /**
   * @param {() => unknown} task
   * @param {() => number} getIntervalMs
   */
  async #repeatTask(task, getIntervalMs) {
    while (!this.#signal?.aborted) {
      const startedAtMs = performance.now();
      await task();
      await new Promise((resolve) => setTimeout(resolve, startedAtMs + getIntervalMs() - performance.now()));
    }
  }

  async #checkNodes() {
    await this.#connection.updateLiveUrl();
    const isOutage = this.#isStale && (!this.#error || isTransientError(this.#error));
    if (isOutage || performance.now() - this.#connection.statusReadAtMs > MAX_STATUS_AGE_MS) {
      await this.#connection.readStatus().catch(() => {}); // The view's own refresh reports the outage.
    }
  }

  #showNotices() {
    const { liveUrl, lastSuccessAtMs } = this.#connection;
    // A refresh of several requests on a slow link is not stale while responses keep arriving.
    const silentSinceMs = Math.max(this.#pendingSinceMs ?? Infinity, lastSuccessAtMs);
    this.#isStale ||= this.#error !== undefined || performance.now() - silentSinceMs > STALE_AFTER_MS;
    const notices = [];
    if (this.#isStale) notices.push(createElement('p', { class: 'banner failure' }, this.#describeFailure()));
    // While the view is stale, `liveUrl` may be down too.
    if (liveUrl !== PAGE_BASE_URL && !this.#isStale) notices.push(createFailoverNotice(liveUrl));
    updateChildren(getElement('notices'), notices);
    getElement('view').classList.toggle('stale', this.#isStale);
    updateNavigationLinks(liveUrl);
  }

  #describeFailure() {
    if (this.#error && !isTransientError(this.#error)) return describeError(this.#error);
    const cause =
      this.#connection.status?.questions_can_run === false &&
      this.#connection.statusReadAtMs > (this.#pendingSinceMs ?? 0)
        ? 'Questions cannot run: too many nodes are down. Play resumes when they return.'
        : 'No response from the service. Trying again…';
    return `${cause} What you see may be out of date.`;
  }
}

/** @param {string} liveUrl */
function createFailoverNotice(liveUrl) {
  const pageUrl = `${liveUrl}/${location.pathname.split('/').at(-1)}`;
  return createElement(
    'p',
    { class: 'banner warning' },
    `${location.host} is not available, so this page has moved to another node. You can carry on here. Instead of reloading, open `,
    createElement('a', { href: pageUrl + location.hash, target: '_blank', 'data-handoff': '' }, pageUrl),
    ', which keeps you signed in.',
  );
}

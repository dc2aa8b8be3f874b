import { HostApiError } from '../../host-client/errors.js';
import { HostClient } from '../../host-client/host-client.js';
/** @import { ClusterStatus } from '../../host-client/index.js' */

/** The cluster status can take 3 s while a node is frozen. */
const ATTEMPT_TIMEOUT_MS = 5000;
/** Outlasts two frozen nodes. */
const REQUEST_TIMEOUT_MS = 14_000;
const PROBE_TIMEOUT_MS = 3000;
const REPROBE_INTERVAL_MS = 30_000;

/** The base URL of the node or proxy that served this page. */
export const PAGE_BASE_URL = new URL('.', location.origin + location.pathname).href.slice(0, -1);

/** @param {string} url */
export function isLoopbackUrl(url) {
  return /^(localhost|127\.[\d.]+|\[::1\])$/.test(new URL(url).hostname);
}

/**
 * Returns whether `url` responds with success. A proxy's redirect to its maintenance page does not count.
 * @param {string} url
 */
function sendProbe(url) {
  return fetch(url, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MS), redirect: 'error', cache: 'no-store' }).then(
    (response) => response.ok,
    () => false,
  );
}

/** A host client that prefers the page's own address, and uses the cluster's other nodes while that one fails. */
export class ClusterConnection {
  /** A base URL that is known to serve requests, for join links. */
  liveUrl = PAGE_BASE_URL;
  lastSuccessAtMs = 0;
  /** @type {ClusterStatus | undefined} */
  status;
  statusReadAtMs = 0;
  #lastSuccessUrl = '';
  /** @type {Set<string>} The nodes' addresses that have responded to this browser. */
  #reachableUrls = new Set();
  /** @type {Map<string, number>} */
  #nextProbeAtMsByUrl = new Map();

  /** @param {string} apiKey */
  constructor(apiKey) {
    /** @readonly */
    this.client = new HostClient({
      urls: [PAGE_BASE_URL],
      apiKey,
      timeoutMs: REQUEST_TIMEOUT_MS,
      attemptTimeoutMs: ATTEMPT_TIMEOUT_MS,
      fetch: async (url, options) => {
        const response = await fetch(url, options);
        if (response.ok) [this.lastSuccessAtMs, this.#lastSuccessUrl] = [performance.now(), response.url];
        return response;
      },
    });
  }

  /**
   * Rejects if the server does not accept `apiKey`. A key without the scope `metrics` learns no addresses for failover.
   * @param {string} apiKey
   */
  static async open(apiKey) {
    const connection = new ClusterConnection(apiKey);
    await connection.readStatus().catch((error) => {
      if (!(error instanceof HostApiError && error.code === 'missing_scope')) throw error;
      connection.statusReadAtMs = Infinity; // The status never needs a refresh.
    });
    return connection;
  }

  /** Also updates the addresses for failover. */
  async readStatus() {
    try {
      const status = await this.client.getCluster();
      [this.status, this.statusReadAtMs] = [status, performance.now()];
      this.client.setUrls(this.#listUrls());
      return status;
    } finally {
      for (const url of this.#listNodeUrls()) void this.#probeNode(url);
    }
  }

  /** The client leaves a healthy node after one 503, so only a failed probe moves `liveUrl` off the page's address. */
  async updateLiveUrl() {
    if (this.client.url === PAGE_BASE_URL && this.liveUrl === PAGE_BASE_URL) return;
    if (await sendProbe(`${PAGE_BASE_URL}/readyz`)) {
      this.liveUrl = PAGE_BASE_URL;
      this.client.setUrls([PAGE_BASE_URL]); // Selects it for the next request.
      this.client.setUrls(this.#listUrls());
    } else if (this.#lastSuccessUrl.startsWith(`${this.client.url}/v1/`)) {
      this.liveUrl = this.client.url;
    }
  }

  /**
   * Behind a load balancer, a node's address may be private, and requests to it would time out.
   * @param {string} url
   */
  async #probeNode(url) {
    const isDue = performance.now() >= (this.#nextProbeAtMsByUrl.get(url) ?? 0);
    if (url === PAGE_BASE_URL || this.#reachableUrls.has(url) || !isDue) return;
    this.#nextProbeAtMsByUrl.set(url, performance.now() + REPROBE_INTERVAL_MS);
    if (!(await sendProbe(`${url}/healthz`))) return;
    this.#reachableUrls.add(url);
    this.client.setUrls(this.#listUrls());
  }

  #listUrls() {
    return [PAGE_BASE_URL, ...this.#listNodeUrls().filter((url) => this.#reachableUrls.has(url))];
  }

  /** To a remote browser, a node's loopback address is another machine, which must not receive the API key. */
  #listNodeUrls() {
    return (this.status?.nodes ?? [])
      .filter((node) => node.state !== 'draining' && node.state !== 'drained')
      .sort((left, right) => Number(right.state === 'up') - Number(left.state === 'up'))
      .map((node) => node.http_url)
      .filter((url) => isLoopbackUrl(PAGE_BASE_URL) || !isLoopbackUrl(url))
      .filter((url) => location.protocol === 'http:' || url.startsWith('https:'));
  }
}

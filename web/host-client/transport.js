import { HostApiError } from './errors.js';
import { Semaphore } from './semaphore.js';
import { runWithTimeout, sleep } from './timers.js';

const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 1000;
const MAX_TIMEOUT_MS = 86_400_000;
/** `fetch` opens a connection for each concurrent request. Long polls are exempt, so that they block nothing. */
const MAX_CONCURRENT_REQUEST_COUNT = 256;
/** The writes that a node holds while a ruling is withheld. */
const HELD_WRITE =
  /^(POST \/v1\/(questions|releases)|DELETE \/v1\/(rooms|shows)\/[^/]+|(POST|PUT) \/v1\/(rooms|shows)\/[^/]+\/(close|questions\/\d+(\/release)?))$/;
/** After this time, such a write is treated as a long poll, and returns its permit. */
const MAX_HELD_WRITE_PERMIT_MS = 250;
/** Status 0 stands for no response. 408, 502 and 504 come from a proxy. */
export const RETRYABLE_STATUSES = [0, 408, 429, 502, 503, 504];

/**
 * @typedef {object} HostClientOptions
 * @property {string[]} urls Base URLs of nodes or proxies. List at least three nodes for failover.
 * @property {string} apiKey
 * @property {number} [timeoutMs] The limit for one request with all its retries, beyond `wait_ms`. Default 30,000.
 * @property {number} [attemptTimeoutMs] The limit for one attempt, beyond `wait_ms`. Default 4,000.
 * @property {typeof fetch} [fetch] Replaces the global `fetch`, for example to trust a private certificate authority.
 */

/** @typedef {{signal?: AbortSignal, timeoutMs?: number}} CallOptions */
/** @typedef {Record<string, string | number | undefined>} Query */
/** @typedef {CallOptions & {body?: object, query?: Query}} RequestOptions */
/** @typedef {{status: number, body: any}} ApiResponse */

/** Sends requests to one node until it fails, and then to the next. */
export class RetryingTransport {
  /** The base URL for the next request. */
  url = '';
  /** @type {string[]} */
  #urls = [];
  #apiKey;
  #attemptTimeoutMs;
  #fetch;
  #semaphore = new Semaphore(MAX_CONCURRENT_REQUEST_COUNT);
  #heldWriteSemaphore = new Semaphore(MAX_CONCURRENT_REQUEST_COUNT, MAX_HELD_WRITE_PERMIT_MS);
  /** Thousands of held writes can time out again and again, and must not delay another room's first attempt. */
  #heldRetrySemaphore = new Semaphore(MAX_CONCURRENT_REQUEST_COUNT, MAX_HELD_WRITE_PERMIT_MS);

  /** @param {HostClientOptions} options */
  constructor({ urls, apiKey, timeoutMs = 30_000, attemptTimeoutMs = 4000, fetch = globalThis.fetch }) {
    if (typeof apiKey !== 'string' || !/^[\x20-\x7e]+$/.test(apiKey.trim())) {
      throw new TypeError('apiKey must be a non-empty string of printable ASCII characters');
    }
    this.setUrls(urls);
    this.#apiKey = apiKey.trim();
    /** @readonly */
    this.timeoutMs = checkTimeout('timeoutMs', timeoutMs);
    this.#attemptTimeoutMs = checkTimeout('attemptTimeoutMs', attemptTimeoutMs);
    this.#fetch = fetch.bind(globalThis);
  }

  /** @param {string[]} urls */
  setUrls(urls) {
    if (!Array.isArray(urls) || urls.length === 0) throw new TypeError('urls must be a non-empty array');
    this.#urls = [...new Set(urls.map(parseBaseUrl))];
    if (!this.#urls.includes(this.url)) this.url = this.#urls[0];
  }

  /**
   * Retries until the timeout, so the request must be idempotent.
   * @param {string} method
   * @param {string} path Starts with a slash.
   * @param {RequestOptions} options
   * @returns {Promise<ApiResponse>} A response with a 2xx status.
   */
  async sendRequest(method, path, { body, query = {}, signal, timeoutMs = this.timeoutMs }) {
    let waitMs = Number(query.wait_ms) || 0;
    const waitEndMs = performance.now() + waitMs;
    const deadlineMs = performance.now() + checkTimeout('timeoutMs', timeoutMs) + waitMs;
    const request = { method, target: path + formatQuery(query), body: JSON.stringify(body) };
    let { url } = this;
    /** @type {HostApiError | undefined} */
    let lastError;
    /** @type {Map<string, number>} When the `Retry-After` of each URL ends. */
    const retryTimesMs = new Map();
    const sendAttempt = async () => {
      if (!lastError) url = this.url; // Another request may have failed over while this one was queued.
      const attemptTimeoutMs = Math.min(this.#attemptTimeoutMs + waitMs, deadlineMs - performance.now());
      if (attemptTimeoutMs <= 0) {
        const detail = `timeoutMs=${timeoutMs} passed while earlier requests were pending`;
        throw lastError ?? new HostApiError(`${method} ${path}`, { status: 0, code: 'unreachable', detail });
      }
      const result = await runWithTimeout(attemptTimeoutMs, signal, (timeout) => this.#sendOnce(url, request, timeout));
      signal?.throwIfAborted();
      if ('error' in result && RETRYABLE_STATUSES.includes(result.error.status)) {
        retryTimesMs.set(url, performance.now() + result.retryAfterMs);
        url = this.#skipUrl(url);
      }
      return result;
    };
    const [firstSemaphore, retrySemaphore] = HELD_WRITE.test(`${method} ${path}`)
      ? [this.#heldWriteSemaphore, this.#heldRetrySemaphore]
      : [this.#semaphore, this.#semaphore];
    for (let attemptCount = 1; ; attemptCount++) {
      const semaphore = attemptCount === 1 ? firstSemaphore : retrySemaphore;
      const result = await (waitMs > 0 ? sendAttempt() : semaphore.runWithPermit(sendAttempt));
      if (!('error' in result)) {
        if (this.#urls.includes(url)) this.url = url;
        return result;
      }
      if (!RETRYABLE_STATUSES.includes(result.error.status)) throw result.error;
      // A node's problem document explains more than another node's silence.
      if (result.error.status !== 0 || !lastError?.status) lastError = result.error;

      const passCount = attemptCount / this.#urls.length;
      const backoffEndMs = performance.now() + (Number.isInteger(passCount) ? computeBackoffMs(passCount) : 0);
      const getStartMs = (/** @type {string} */ candidate) => Math.max(backoffEndMs, retryTimesMs.get(candidate) ?? 0);
      url = this.#listUrlsFrom(url).reduce((best, next) => (getStartMs(next) < getStartMs(best) ? next : best));
      const delayMs = getStartMs(url) - performance.now();
      if (performance.now() + delayMs >= deadlineMs - 1) throw lastError;
      if (delayMs > 0) await sleep(delayMs, signal);
      // Thousands of long polls can time out together. Without permits, so would their new TLS handshakes.
      if (waitMs > 0 && performance.now() >= waitEndMs) {
        waitMs = 0;
        request.target = path + formatQuery({ ...query, wait_ms: undefined });
      }
    }
  }

  /** @param {string} firstUrl */
  #listUrlsFrom(firstUrl) {
    const index = Math.max(0, this.#urls.indexOf(firstUrl));
    return [...this.#urls.slice(index), ...this.#urls.slice(0, index)];
  }

  /**
   * Returns the URL after `failedUrl`, and directs new requests to it if they would go to `failedUrl`.
   * @param {string} failedUrl
   */
  #skipUrl(failedUrl) {
    const nextUrl = this.#urls[(this.#urls.indexOf(failedUrl) + 1) % this.#urls.length];
    if (this.url === failedUrl) this.url = nextUrl;
    return nextUrl;
  }

  /**
   * @param {string} url
   * @param {{method: string, target: string, body?: string}} request
   * @param {AbortSignal} signal
   * @returns {Promise<ApiResponse | {error: HostApiError, retryAfterMs: number}>}
   */
  async #sendOnce(url, { method, target, body }, signal) {
    const headers = { authorization: `Bearer ${this.#apiKey}`, ...(body && { 'content-type': 'application/json' }) };
    let response, text;
    try {
      // Following a redirect would turn a POST into a GET.
      response = await this.#fetch(url + target, { method, headers, body, signal, redirect: 'manual' });
      text = await response.text();
    } catch (/** @type {any} */ cause) {
      const problem = { status: 0, code: 'unreachable', detail: `${url}: ${cause?.cause?.message || cause?.message}` };
      return { error: new HostApiError(`${method} ${target}`, problem, { cause }), retryAfterMs: 0 };
    }
    const { status } = response;
    const content = response.headers.get('content-type')?.startsWith('text/csv') ? text : parseJson(text);
    if (status === 204 || (response.ok && content !== undefined)) return { status, body: content };
    const { code = 'invalid_response', detail = `${url} sent ${JSON.stringify(text.slice(0, 100))}` } = content ?? {};
    return {
      error: new HostApiError(`${method} ${target}`, { status, code, detail, resume_cursor: content?.resume_cursor }),
      retryAfterMs: parseRetryAfterMs(response.headers.get('retry-after') ?? ''),
    };
  }
}

/** @param {string} value A number of seconds, or a date in GMT (RFC 9110, section 10.2.3). */
function parseRetryAfterMs(value) {
  return (/^\d+$/.test(value) ? 1000 * Number(value) : Date.parse(value.replace(/( GMT)?$/, ' GMT')) - Date.now()) || 0;
}

/** @param {number} failureCount */
export function computeBackoffMs(failureCount) {
  return Math.min(MAX_BACKOFF_MS, INITIAL_BACKOFF_MS * 2 ** (failureCount - 1)) * (0.5 + Math.random() / 2);
}

/**
 * @param {string} name
 * @param {number} timeoutMs
 */
export function checkTimeout(name, timeoutMs) {
  if (typeof timeoutMs === 'number' && timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS) return timeoutMs;
  throw new RangeError(`${name} must be a positive number of at most ${MAX_TIMEOUT_MS}, but is ${timeoutMs}`);
}

/**
 * @param {string} url
 * @param {number} index
 */
function parseBaseUrl(url, index) {
  if (!/^\s*https?:\/\/[^@?#]+$/i.test(url)) {
    throw new TypeError(`urls[${index}] must be an http: or https: URL without credentials, query or fragment`);
  }
  return new URL(url).href.replace(/\/$/, '');
}

/** @param {Query} query */
function formatQuery(query) {
  const parameters = Object.entries(query).flatMap(([name, value]) =>
    value === undefined || value === null ? [] : `${encodeURIComponent(name)}=${encodeURIComponent(value)}`,
  );
  return parameters.length > 0 ? `?${parameters.join('&')}` : '';
}

/**
 * @param {string} text
 * @returns {any} `undefined` if `text` is not JSON.
 */
function parseJson(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

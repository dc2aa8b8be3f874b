import { checkSealedFile, checkSecureContext, MAX_FILE_BYTES } from './sealed-media.js';

/** A download without progress for this long is started again. */
const STALL_TIMEOUT_MS = 10_000;
const MIN_RETRY_DELAY_MS = 500;
const MAX_RETRY_DELAY_MS = 8000;
const MAX_RETAINED_FILE_COUNT = 16;

/**
 * @typedef {object} PreloadStatus
 * @property {string[]} urls The announced files.
 * @property {string[]} pendingUrls Those that are not downloaded yet.
 * @property {string} [error] Why the last attempt for one of them failed.
 */

/** Keeps the announced sealed files in memory. It downloads one at a time, so that a slow link gets the first soonest. */
export class MediaLoader {
  /** @type {Map<string, Download>} */
  #downloads = new Map();
  /** @type {string[]} */
  #announcedUrls = [];
  /** @type {string[]} The file of the latest prompt, which need not be announced. */
  #promptUrls = [];
  /** @type {string[]} Loaded or loading files that left the list since the last request. A list can overtake an earlier prompt. */
  #retainedUrls = [];
  #reportStatus;

  /** @param {(status: PreloadStatus) => void} reportStatus */
  constructor(reportStatus) {
    this.#reportStatus = reportStatus;
  }

  /** @param {string[]} urls */
  setAnnouncedUrls(urls) {
    this.#retainedUrls = [...this.#announcedUrls, ...this.#retainedUrls].filter((url) => !urls.includes(url));
    this.#announcedUrls = [...urls];
    this.#handleChange();
  }

  /**
   * Returns the download of a prompt's file, which starts at once if it is queued or awaits a retry.
   * @param {string} url
   */
  requestFile(url) {
    this.#promptUrls = [url];
    this.#retainedUrls = [];
    const download = this.#getDownload(url);
    download.startAttempt();
    this.#updateDownloads();
    return download;
  }

  stop() {
    this.#announcedUrls = this.#promptUrls = this.#retainedUrls = [];
    this.#updateDownloads();
  }

  /** @param {string} url */
  #getDownload(url) {
    const download = this.#downloads.get(url) ?? new Download(url, () => this.#handleChange());
    this.#downloads.set(url, download);
    return download;
  }

  #updateDownloads() {
    this.#retainedUrls = this.#retainedUrls
      .filter((url) => ['loaded', 'loading'].includes(this.#downloads.get(url)?.state ?? ''))
      .slice(0, MAX_RETAINED_FILE_COUNT);
    const urls = [...this.#promptUrls, ...this.#announcedUrls, ...this.#retainedUrls];
    for (const [url, download] of this.#downloads) {
      if (urls.includes(url)) continue;
      download.cancel();
      this.#downloads.delete(url);
    }
    const downloads = urls.map((url) => this.#getDownload(url));
    // A file that has failed is retried on its own timer, and delays no other.
    if (downloads.some(({ state, error }) => state === 'loading' && !error)) return;
    downloads.find(({ state }) => state === 'queued')?.startAttempt();
  }

  #handleChange() {
    this.#updateDownloads();
    const pendingUrls = this.#announcedUrls.filter((url) => this.#getDownload(url).state !== 'loaded');
    const error = pendingUrls.map((url) => this.#getDownload(url).error).find(Boolean);
    this.#reportStatus({ urls: [...this.#announcedUrls], pendingUrls, error });
  }
}

/** Fetches one file until it succeeds or is cancelled. */
class Download {
  /** @type {'queued' | 'loading' | 'failed' | 'loaded' | 'cancelled'} */
  state = 'queued';
  /** @type {string | undefined} */
  error;
  /** @type {(bytes: Uint8Array<ArrayBuffer>) => void} */
  #resolveBytes = () => {};
  /** @type {Promise<Uint8Array<ArrayBuffer>>} Never rejects. */
  bytes = new Promise((resolve) => (this.#resolveBytes = resolve));
  #url;
  #onAttemptEnd;
  #controller = new AbortController();
  #retryDelayMs = MIN_RETRY_DELAY_MS;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #retryTimer;

  /**
   * @param {string} url
   * @param {() => void} onAttemptEnd
   */
  constructor(url, onAttemptEnd) {
    this.#url = url;
    this.#onAttemptEnd = onAttemptEnd;
  }

  startAttempt() {
    if (this.state !== 'queued' && this.state !== 'failed') return;
    clearTimeout(this.#retryTimer);
    this.state = 'loading';
    this.#controller = new AbortController();
    // The HTTP cache may hold the response that failed.
    fetchSealedFile(this.#url, this.error ? 'reload' : 'default', this.#controller).then(
      (bytes) => this.#endAttempt(bytes),
      (error) => this.#endAttempt(undefined, `${this.#url}: ${error.message}`),
    );
  }

  cancel() {
    this.state = 'cancelled';
    clearTimeout(this.#retryTimer);
    this.#controller.abort();
  }

  /**
   * @param {Uint8Array<ArrayBuffer> | undefined} bytes
   * @param {string} [error]
   */
  #endAttempt(bytes, error) {
    if (this.state === 'cancelled') return;
    this.state = bytes ? 'loaded' : 'failed';
    this.error = error;
    if (bytes) {
      this.#resolveBytes(bytes);
    } else {
      this.#retryTimer = setTimeout(() => this.startAttempt(), (this.#retryDelayMs * (1 + Math.random())) / 2);
      this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_RETRY_DELAY_MS);
    }
    this.#onAttemptEnd();
  }
}

/**
 * Makes one attempt to download a sealed file.
 * @param {string} url
 * @param {RequestCache} cache
 * @param {AbortController} [controller] It is aborted after a stall, and at the end.
 */
export async function fetchSealedFile(url, cache, controller = new AbortController()) {
  checkSecureContext();
  const startStallTimer = () =>
    setTimeout(() => controller.abort(new Error(`no data arrived for ${STALL_TIMEOUT_MS} ms`)), STALL_TIMEOUT_MS);
  let stallTimer = startStallTimer();
  try {
    const response = await fetch(url, { cache, credentials: 'omit', signal: controller.signal });
    if (!response.ok || !response.body) throw new Error(`the response has status ${response.status}`);
    const reader = response.body.getReader();
    const buffer = new Uint8Array(MAX_FILE_BYTES);
    let byteCount = 0;
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      if (byteCount + chunk.value.length > MAX_FILE_BYTES) throw new Error(`the file exceeds ${MAX_FILE_BYTES} bytes`);
      buffer.set(chunk.value, byteCount);
      byteCount += chunk.value.length;
      clearTimeout(stallTimer);
      stallTimer = startStallTimer();
    }
    const bytes = buffer.slice(0, byteCount);
    checkSealedFile(bytes);
    return bytes;
  } finally {
    clearTimeout(stallTimer);
    controller.abort();
  }
}

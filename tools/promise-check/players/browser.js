// The browser globals that web/sdk uses. Each resolves to the tab in whose asynchronous context it is used.
import { AsyncLocalStorage } from 'node:async_hooks';
import { get } from 'node:http';
import { PLAYERS } from '../network.js';
import { sleep } from '../time.js';
import { DelayedSocket, HANDSHAKE_ROUND_TRIP_COUNT } from './delayed-socket.js';

/** @type {AsyncLocalStorage<Tab>} */
const tabContext = new AsyncLocalStorage();
const getCurrentTab = () => /** @type {Tab} */ (tabContext.getStore());
const fetchWithoutDelay = fetch;
const setNodeTimeout = setTimeout;
/** @type {Map<string, Promise<number>>} */
const pendingStatuses = new Map();
const SHARED_REQUEST_DURATION_MS = 100;
const REQUEST_TIMEOUT_MS = 10_000;

/** @template T @param {Promise<T>} promise @param {AbortSignal | undefined} signal @returns {Promise<T>} */
function abortOnSignal(promise, signal) {
  return new Promise((resolve, reject) => {
    signal?.addEventListener('abort', reject);
    promise.then(resolve, reject);
  });
}

/**
 * Tabs share a request that has just started, because one thread cannot afford the TLS handshakes of all of them.
 * @param {import('../network.js').Network} network @param {URL} url
 */
function requestStatus(network, url) {
  const pendingStatus = pendingStatuses.get(url.href);
  if (pendingStatus) return pendingStatus;
  const agent = url.protocol === 'https:' ? network.httpsAgent : network.httpAgent;
  /** @type {Promise<number>} */
  const status = new Promise((resolve, reject) => {
    const options = { agent, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
    get(url, options, (response) => resolve(response.resume().statusCode ?? 0)).on('error', reject);
  });
  pendingStatuses.set(url.href, status);
  const stopSharing = () => pendingStatuses.delete(url.href);
  Promise.race([status, sleep(SHARED_REQUEST_DURATION_MS)]).then(stopSharing, stopSharing);
  return status;
}

export class Tab {
  /** The time of the last display: its animation frame, or its prompt if the SDK requested none. */
  frameAtMs = 0;
  /** @type {{atMs: number, dispatch: () => void} | undefined} */
  pendingInput;
  /** @type {Map<string, string>} */
  #storedItems = new Map();
  storage = {
    getItem: (/** @type {string} */ key) => this.#storedItems.get(key) ?? null,
    setItem: (/** @type {string} */ key, /** @type {string} */ value) => this.#storedItems.set(key, value),
  };
  /** The origins to which an idle HTTP connection exists. @type {Set<string>} */
  #connectedOrigins = new Set();

  /** @param {import('./device.js').Device} device */
  constructor(device) {
    this.device = device;
  }

  /** @template T @param {() => T} script */
  runScript(script) {
    return tabContext.run(this, script);
  }

  dispatchDueInput() {
    const input = this.pendingInput;
    if (!input || input.atMs > performance.now()) return;
    this.pendingInput = undefined;
    input.dispatch();
  }

  /** Sends a GET over the device's link. @param {URL} url @param {AbortSignal | undefined} signal */
  async fetchStatus(url, signal) {
    const { environment, link, roundTripMs } = this.device;
    const { network } = environment;
    const handshakeMs = this.#connectedOrigins.delete(url.origin) ? 0 : HANDSHAKE_ROUND_TRIP_COUNT * roundTripMs;
    await sleep(handshakeMs + link.uplinkMs, undefined, { signal });
    const nodeId = this.device.getNodeId(url.href);
    await abortOnSignal(
      new Promise((resolve) => network.sendOverRoute(PLAYERS, nodeId, () => resolve(nodeId))),
      signal,
    );
    const status = await abortOnSignal(requestStatus(network, url), signal).finally(() =>
      sleep(link.downlinkMs, undefined, { signal }),
    );
    this.#connectedOrigins.add(url.origin);
    return { status };
  }
}

class TabSocket extends DelayedSocket {
  #tab = getCurrentTab();

  /** @param {string} url */
  constructor(url) {
    super(getCurrentTab().device, url);
  }

  /** @param {Event} event */
  dispatchEvent(event) {
    return this.#tab.runScript(() => super.dispatchEvent(event));
  }
}

/**
 * The SDK ignores a frame's timestamp if its own clock read is over 17 ms later. A preemption of this process would then shorten
 * a planned reaction, so that read returns the timestamp.
 * @param {FrameRequestCallback} callback
 */
function runAnimationFrame(callback) {
  const frameAtMs = performance.now();
  const restoreClock = () => Reflect.deleteProperty(performance, 'now');
  getCurrentTab().frameAtMs = frameAtMs;
  performance.now = () => {
    restoreClock();
    return frameAtMs;
  };
  callback(frameAtMs);
  restoreClock();
}

Object.defineProperty(globalThis, 'localStorage', { get: () => getCurrentTab().storage });
Object.assign(globalThis, {
  WebSocket: TabSocket,
  // A browser dispatches input ahead of later timers. After a stall, Node.js runs overdue timers in any order.
  setTimeout(
    /** @type {(...args: unknown[]) => void} */ callback,
    /** @type {number} */ delayMs,
    /** @type {unknown[]} */ ...args
  ) {
    return setNodeTimeout(() => {
      tabContext.getStore()?.dispatchDueInput();
      callback(...args);
    }, delayMs);
  },
  document: { hidden: false },
  requestAnimationFrame: (/** @type {FrameRequestCallback} */ callback) =>
    queueMicrotask(() => runAnimationFrame(callback)),
  fetch: (/** @type {string} */ url, /** @type {RequestInit | undefined} */ options) =>
    tabContext.getStore()?.fetchStatus(new URL(url), options?.signal ?? undefined) ?? fetchWithoutDelay(url, options),
});

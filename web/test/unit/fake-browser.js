import { joinRoom } from '../../sdk/index.js';
/** @import { TestContext } from 'node:test' */
/** @import { PlayerEvents, PlayerOptions, Prompt, Welcome } from '../../sdk/index.js' */

export const ENDPOINTS = ['ws://n1.test/v1/play', 'ws://n2.test/v1/play', 'ws://n3.test/v1/play'];

/** An in-memory WebSocket whose server side is scripted by the test. */
class FakeSocket extends EventTarget {
  static OPEN = 1;
  readyState = 0;
  /** @type {Record<string, any>[]} */
  sentMessages = [];
  /** @type {number | undefined} */
  clientCloseCode;

  /** @param {string} url */
  constructor(url) {
    super();
    this.url = url;
  }

  /** @param {string} text */
  send(text) {
    this.sentMessages.push(JSON.parse(text));
  }

  /** @param {number} code */
  close(code, reason = '') {
    if (this.readyState > FakeSocket.OPEN) return;
    this.readyState = 2;
    this.clientCloseCode = code;
    this.clientCloseReason = reason;
  }

  /** @param {string} type */
  getSent(type) {
    return this.sentMessages.filter((message) => message.type === type);
  }

  completeHandshake() {
    if (this.readyState === FakeSocket.OPEN) return;
    this.readyState = FakeSocket.OPEN;
    this.dispatchEvent(new Event('open'));
  }

  /** @param {{nextMs?: number} & Partial<Welcome>} options */
  acceptJoin({ nextMs = 60_000, endpoints = ENDPOINTS, ...fields } = {}) {
    this.completeHandshake();
    this.deliver({ type: 'welcome', room_id: 'room', player_id: 'ada', endpoints, ...fields });
    this.deliver({ type: 'ping', id: 1, next_ms: nextMs });
    return this;
  }

  /** @param {object} message */
  deliver(message) {
    this.dispatchEvent(new MessageEvent('message', { data: JSON.stringify(message) }));
  }

  /** @param {Partial<Prompt>} overrides */
  deliverPrompt(overrides = {}) {
    this.deliver({ type: 'prompt', question: 1, stamp: 'stamp', prompt: 'Go', answer_window_ms: 10_000, ...overrides });
  }

  deliverRuling(question = 1) {
    const you = { status: 'no_answer' };
    this.deliver({ type: 'ruling', question, digest: '00', winner: null, ranked_count: 0, top: [], you });
  }

  closeFromServer(code = 1006, reason = '') {
    this.readyState = 3;
    this.dispatchEvent(Object.assign(new Event('close'), { code, reason }));
  }
}

/** Like `Storage`, it exposes its entries as own enumerable properties. */
class FakeStorage {
  /** @param {string} key */
  getItem(key) {
    return Reflect.get(this, key) ?? null;
  }

  /**
   * @param {string} key
   * @param {string} value
   */
  setItem(key, value) {
    Reflect.set(this, key, value);
  }

  /** @param {string} key */
  removeItem(key) {
    Reflect.deleteProperty(this, key);
  }
}

/** Replaces the browser globals that the SDK uses. Time advances only when the test advances it. */
export class FakeBrowser {
  /** Increasing this without `advanceTime` simulates a frozen page. */
  monotonicMs = 5000;
  /** Changing this simulates sleep or a wall-clock step. */
  wallClockOffsetMs = 1_800_000_000_000;
  /** `performance.timeOrigin`. A new document takes it from the wall clock. */
  timeOriginMs = this.wallClockOffsetMs;
  document = { hidden: false };
  window = new EventTarget();
  network = Object.assign(new EventTarget(), { type: 'wifi' });
  storage = new FakeStorage();
  /** @type {FakeSocket[]} */
  sockets = [];
  /** @type {{url: string, isPending: boolean, respond: (status: number) => void}[]} */
  probes = [];
  /** @type {FrameRequestCallback[]} */
  #frameCallbacks = [];
  #timers;

  /** @param {TestContext} context */
  constructor(context) {
    this.#timers = context.mock.timers;
    this.#timers.enable({ apis: ['setTimeout', 'setInterval'] });
    context.mock.method(performance, 'now', () => this.monotonicMs);
    context.mock.getter(performance, 'timeOrigin', () => this.timeOriginMs);
    context.mock.method(Date, 'now', () => this.monotonicMs + this.wallClockOffsetMs);
    // Each jitter is then the longest one, and IDs still differ.
    let randomCount = 0;
    context.mock.method(Math, 'random', () => 1 - ++randomCount / 2 ** 32);
    const { sockets } = this;
    Object.defineProperty(globalThis, 'navigator', { value: { connection: this.network }, configurable: true });
    Object.assign(globalThis, {
      addEventListener: this.window.addEventListener.bind(this.window),
      document: this.document,
      localStorage: this.storage,
      fetch: (/** @type {string} */ url, /** @type {RequestInit} */ { signal }) => this.#startProbe(url, signal),
      requestAnimationFrame: (/** @type {FrameRequestCallback} */ callback) => this.#frameCallbacks.push(callback),
      WebSocket: class extends FakeSocket {
        /** @param {string} url */
        constructor(url) {
          super(url);
          sockets.push(this);
        }
      },
    });
  }

  /**
   * @param {string} url
   * @param {RequestInit['signal']} signal
   */
  #startProbe(url, signal) {
    return new Promise((resolve, reject) => {
      const probe = {
        url,
        isPending: true,
        respond(/** @type {number} */ status) {
          probe.isPending = false;
          resolve({ status });
        },
      };
      signal?.addEventListener('abort', () => {
        probe.isPending = false;
        reject(signal.reason);
      });
      this.probes.push(probe);
    });
  }

  getLastSocket() {
    return this.sockets[this.sockets.length - 1];
  }

  /** @param {number} durationMs */
  advanceTime(durationMs) {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      this.monotonicMs++;
      this.#timers.tick(1);
    }
  }

  renderFrame(timestampMs = this.monotonicMs) {
    for (const callback of this.#frameCallbacks.splice(0)) callback(timestampMs);
  }

  createInputEvent(ageMs = 0) {
    return { timeStamp: this.monotonicMs - ageMs };
  }

  /**
   * Starts a session, welcomes it and records its events.
   * @param {Partial<PlayerOptions> & {nextMs?: number, role?: 'spectator'}} options
   */
  joinPlayer({ nextMs, role, ...options } = {}) {
    const player = joinRoom({ token: 'token', endpoints: ENDPOINTS, ...options });
    /** @type {{[Name in keyof PlayerEvents]: PlayerEvents[Name][]}} */
    const events = {
      state: [],
      welcome: [],
      prompt: [],
      preload: [],
      media: [],
      cutoff: [],
      progress: [],
      answer: [],
      pass: [],
      receipt: [],
      refusal: [],
      recap: [],
      ruling: [],
      judgement: [],
      standings: [],
      message: [],
      error: [],
    };
    for (const [name, payloads] of /** @type {[keyof PlayerEvents, unknown[]][]} */ (Object.entries(events))) {
      player.on(name, (payload) => payloads.push(payload));
    }
    return { player, events, socket: this.getLastSocket().acceptJoin({ nextMs, role }) };
  }

  /**
   * Starts a session and displays question 1.
   * @param {Partial<Prompt>} promptOverrides
   */
  startRound(promptOverrides = {}) {
    const session = this.joinPlayer();
    session.socket.deliverPrompt(promptOverrides);
    this.renderFrame();
    return session;
  }
}

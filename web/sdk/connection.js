import { CLOSE_CODE_ABNORMAL, CLOSE_CODE_LEAVE } from './close-codes.js';
import { reportUncaughtError } from './platform.js';
import { Stopwatch } from './stopwatch.js';
/** @import { EndpointProber } from './endpoint-prober.js' */
/** @import { ClientMessage, Ping, ServerMessage, Welcome } from './messages.js' */

/** An attempt without a welcome is replaced after this long, which bounds the backoff of TCP's retransmissions. */
export const ATTEMPT_TIMEOUT_MS = 8000;
const OVERDUE_MARGIN_MS = 1000;
const INITIAL_FRAME_GAP_MS = 1000;
const INITIAL_STANDBY_FRAME_GAP_MS = 30_000;

/**
 * @typedef {object} ConnectionListener
 * @property {() => number} getReplyTimeoutMs
 * @property {(connection: Connection) => void} onOpen
 * @property {(connection: Connection, message: ServerMessage) => void} onMessage
 * @property {(connection: Connection, code: number, reason: string) => void} onClose
 */

/** One WebSocket. It answers pings and tracks when a frame or a reply is overdue. */
export class Connection {
  /** The start of the WebSocket handshake. */
  dialedAtMs = performance.now();
  isOpen = false;
  /** @type {Welcome | undefined} The latest one. */
  welcome;
  /** From the start of the handshake to the first welcome. */
  joinDurationMs = 0;
  /** From `promote` to the welcome that confirms it. */
  isPromoting = false;
  /** @type {string | undefined} The token of the join, once that is sent. */
  token;
  /** Restarted when the join is sent. */
  joinStopwatch = new Stopwatch(this.dialedAtMs);
  /** Whether the server has asked the session to join another node. */
  isMoving = false;
  /** The first ping since the session's last dial or open question. */
  firstPingAtMs = Infinity;
  /** Whether the last ping asked for a permit before each dial of a standby. */
  needsStandbyPermit = false;
  /** @type {Ping | undefined} The latest ping that permits a dial of a standby, until it is used. */
  #standbyPermit;
  #maxFrameGapMs = INITIAL_FRAME_GAP_MS;
  /** The extended timeouts of a node with many players. */
  #timeouts = { reply_ms: 0, promotion_ms: 0 };
  #promotedAtMs = 0;
  /** @type {WebSocket | undefined} */
  #socket;
  /**
   * The deadline of each question's receipt or refusal. Other frames do not show that the server receives anything.
   * @type {Map<number, number>}
   */
  #replyDeadlinesMs = new Map();
  #listener;
  #abortController = new AbortController();

  /**
   * @param {string} endpoint
   * @param {number} joinTimeoutMs
   * @param {EndpointProber} prober
   * @param {ConnectionListener} listener Never called synchronously.
   */
  constructor(endpoint, joinTimeoutMs, prober, listener) {
    /** May be a load balancer's. */
    this.dialedUrl = endpoint;
    /** `dialedUrl` until the welcome names the serving node's own. */
    this.endpoint = endpoint;
    this.overdueAtMs = this.dialedAtMs + joinTimeoutMs;
    this.#listener = listener;
    const { signal } = this.#abortController;
    const probe = prober.probeIfNeeded(endpoint, signal);
    if (!probe) this.#openSocket();
    probe?.then((isAvailable) => {
      if (signal.aborted) return;
      if (!isAvailable) return listener.onClose(this, CLOSE_CODE_ABNORMAL, '');
      this.dialedAtMs = performance.now();
      this.overdueAtMs = this.dialedAtMs + joinTimeoutMs;
      this.#openSocket();
    });
  }

  get isWelcomed() {
    return this.welcome !== undefined;
  }

  /** Whether the join or the promotion has no welcome yet. */
  get isAwaitingWelcome() {
    return !this.isWelcomed || this.isPromoting;
  }

  /** The time until which the server has asked the session to await this connection's promotion. */
  get promotionDeadlineMs() {
    return this.isPromoting ? this.#promotedAtMs + this.#timeouts.promotion_ms : -Infinity;
  }

  /** The serving node's identity. */
  get node() {
    return this.welcome?.node;
  }

  /**
   * Makes this standby a main connection.
   * @param {ConnectionListener} listener Replaces the previous one.
   */
  promote(listener) {
    this.#listener = listener;
    this.isPromoting = true;
    this.#promotedAtMs = performance.now();
    this.#maxFrameGapMs = INITIAL_FRAME_GAP_MS;
    this.#restartFrameDeadline();
    this.send({ type: 'promote' });
  }

  #openSocket() {
    try {
      this.#socket = new WebSocket(this.endpoint);
    } catch (error) {
      // Browsers throw for a ws: endpoint on an https: page. Other endpoints may still work.
      reportUncaughtError(error);
      queueMicrotask(() => this.#listener.onClose(this, CLOSE_CODE_ABNORMAL, ''));
      return;
    }
    // Node.js's ws package throws an error that has no listener. A close event follows each error.
    this.#addSocketListener('error', () => {});
    this.#addSocketListener('open', () => this.#handleOpen());
    this.#addSocketListener('close', (event) => this.#listener.onClose(this, event.code, event.reason));
    this.#addSocketListener('message', ({ data }) => typeof data === 'string' && this.#handleMessage(JSON.parse(data)));
  }

  /**
   * `listener` is not called after `close`. React Native can ignore the option `signal`, which would do that.
   * @template {keyof WebSocketEventMap} Type
   * @param {Type} type
   * @param {(event: WebSocketEventMap[Type]) => void} listener
   */
  #addSocketListener(type, listener) {
    this.#socket?.addEventListener(type, (event) => {
      if (!this.#abortController.signal.aborted) listener(event);
    });
  }

  /** @param {ClientMessage} message */
  send(message) {
    if (this.#socket?.readyState !== WebSocket.OPEN) return;
    this.#socket.send(JSON.stringify(message));
    if (message.type === 'join') {
      this.token = message.token;
      if (message.standby) this.#maxFrameGapMs = INITIAL_STANDBY_FRAME_GAP_MS;
      this.joinStopwatch = new Stopwatch(performance.now());
    }
    if (message.type === 'answer' && !this.#replyDeadlinesMs.has(message.question)) {
      const timeoutMs = Math.max(this.#listener.getReplyTimeoutMs(), this.#timeouts.reply_ms);
      this.#replyDeadlinesMs.set(message.question, performance.now() + timeoutMs);
      this.overdueAtMs = Math.min(this.overdueAtMs, this.getReplyDeadlineMs());
    }
  }

  getReplyDeadlineMs() {
    return Math.min(...this.#replyDeadlinesMs.values());
  }

  /**
   * Detaches the listener at once, because the closing handshake can take many seconds on a dead link.
   * @param {number} code
   * @param {string} [reason]
   */
  close(code, reason = '') {
    this.#abortController.abort();
    // Both tell a leave from a proxy's close with the same code. A proxy or a wrapper of WebSocket may drop the reason.
    if (code === CLOSE_CODE_LEAVE && this.token !== undefined) this.send({ type: 'leave' });
    this.#socket?.close(code, code === CLOSE_CODE_LEAVE ? 'leave' : reason);
  }

  #handleOpen() {
    this.isOpen = true;
    this.#listener.onOpen(this);
  }

  /** Returns the unused permit to dial a standby, if any, and uses it up. */
  takeStandbyPermit() {
    const permit = this.#standbyPermit;
    this.#standbyPermit = undefined;
    return permit;
  }

  /** @param {ServerMessage} message */
  #handleMessage(message) {
    if (message.type === 'ping') {
      this.send({ type: 'pong', id: message.id });
      // A ping that precedes the promotion's welcome states a standby's interval.
      if (!this.isPromoting) this.#maxFrameGapMs = message.next_ms;
      this.needsStandbyPermit = typeof message.standby_permit === 'boolean';
      if (message.standby_permit === true) this.#standbyPermit = message;
    } else if (message.type === 'timeouts') {
      this.#timeouts = message;
    } else if (message.type === 'move') {
      this.isMoving = true;
    } else if (message.type === 'welcome') {
      if (!this.isWelcomed) {
        this.joinDurationMs = performance.now() - this.dialedAtMs;
        this.endpoint = message.endpoint ?? this.endpoint;
      }
      this.welcome = message;
      this.isPromoting = false;
    } else if (message.type === 'receipt' || message.type === 'refusal') {
      this.#replyDeadlinesMs.delete(message.question);
    } else if (message.type === 'error') {
      this.#replyDeadlinesMs.clear();
    }
    if (this.isWelcomed) this.#restartFrameDeadline();
    this.#listener.onMessage(this, message);
  }

  #restartFrameDeadline() {
    const frameDeadlineMs = performance.now() + this.#maxFrameGapMs + OVERDUE_MARGIN_MS;
    this.overdueAtMs = Math.min(frameDeadlineMs, this.getReplyDeadlineMs());
  }
}

import { Stopwatch } from './stopwatch.js';
/** @import { EndpointProber } from './endpoint-prober.js' */
/** @import { ClientMessage, ServerMessage } from './messages.js' */

const OVERDUE_MARGIN_MS = 1000;
const INITIAL_FRAME_GAP_MS = 1000;
const CLOSE_CODE_NORMAL = 1000;
const CLOSE_CODE_ABNORMAL = 1006;

/**
 * @typedef {object} ConnectionListener
 * @property {() => number} getReplyTimeoutMs
 * @property {() => void} onOpen
 * @property {(message: ServerMessage) => void} onMessage
 * @property {(code: number, reason: string) => void} onClose
 */

/** One WebSocket. It answers pings and tracks when a frame or a reply is overdue. */
export class Connection {
  /** The start of the WebSocket handshake. */
  dialedAtMs = performance.now();
  isOpen = false;
  isWelcomed = false;
  /** @type {string | undefined} The token of the join, once that is sent. */
  token;
  /** Restarted when the join is sent. */
  joinStopwatch = new Stopwatch(this.dialedAtMs);
  /** Whether the server has asked the session to join another node. */
  isMoving = false;
  /** The first ping since the session's last dial or open question. */
  firstPingAtMs = Infinity;
  #maxFrameGapMs = INITIAL_FRAME_GAP_MS;
  /** @type {WebSocket | undefined} */
  #socket;
  /**
   * The deadline of each question's receipt or refusal. Other frames do not show that the server receives anything.
   * @type {Map<number, number>}
   */
  #replyDeadlinesMs = new Map();
  #getReplyTimeoutMs;
  #abortController = new AbortController();

  /**
   * @param {string} endpoint
   * @param {number} joinTimeoutMs
   * @param {EndpointProber} prober
   * @param {ConnectionListener} listener Never called synchronously.
   */
  constructor(endpoint, joinTimeoutMs, prober, listener) {
    /** The dialed URL, which may be a load balancer's, until the welcome names the serving node's own. */
    this.endpoint = endpoint;
    this.overdueAtMs = this.dialedAtMs + joinTimeoutMs;
    this.#getReplyTimeoutMs = listener.getReplyTimeoutMs;
    const { signal } = this.#abortController;
    const probe = prober.probeIfNeeded(endpoint, signal);
    if (!probe) this.#openSocket(listener);
    probe?.then((isAvailable) => {
      if (signal.aborted) return;
      if (!isAvailable) return listener.onClose(CLOSE_CODE_ABNORMAL, '');
      this.dialedAtMs = performance.now();
      this.overdueAtMs = this.dialedAtMs + joinTimeoutMs;
      this.#openSocket(listener);
    });
  }

  /** @param {ConnectionListener} listener */
  #openSocket(listener) {
    try {
      this.#socket = new WebSocket(this.endpoint);
    } catch (error) {
      // Browsers throw for a ws: endpoint on an https: page. Other endpoints may still work.
      reportError(error);
      queueMicrotask(() => listener.onClose(CLOSE_CODE_ABNORMAL, ''));
      return;
    }
    const options = { signal: this.#abortController.signal };
    this.#socket.addEventListener('open', () => this.#handleOpen(listener), options);
    this.#socket.addEventListener('close', (event) => listener.onClose(event.code, event.reason), options);
    this.#socket.addEventListener(
      'message',
      ({ data }) => typeof data === 'string' && this.#handleMessage(JSON.parse(data), listener),
      options,
    );
  }

  /** @param {ClientMessage} message */
  send(message) {
    if (this.#socket?.readyState !== WebSocket.OPEN) return;
    this.#socket.send(JSON.stringify(message));
    if (message.type === 'join') {
      this.token = message.token;
      this.joinStopwatch = new Stopwatch(performance.now());
    }
    if (message.type === 'answer' && !this.#replyDeadlinesMs.has(message.question)) {
      this.#replyDeadlinesMs.set(message.question, performance.now() + this.#getReplyTimeoutMs());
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
    if (code === CLOSE_CODE_NORMAL && this.token !== undefined) this.send({ type: 'leave' });
    this.#socket?.close(code, code === CLOSE_CODE_NORMAL ? 'leave' : reason);
  }

  /** @param {ConnectionListener} listener */
  #handleOpen(listener) {
    this.isOpen = true;
    listener.onOpen();
  }

  /**
   * @param {ServerMessage} message
   * @param {ConnectionListener} listener
   */
  #handleMessage(message, listener) {
    if (message.type === 'ping') {
      this.send({ type: 'pong', id: message.id });
      this.#maxFrameGapMs = message.next_ms;
    } else if (message.type === 'move') {
      this.isMoving = true;
    } else if (message.type === 'welcome' && !this.isWelcomed) {
      this.isWelcomed = true;
      this.endpoint = message.endpoint ?? this.endpoint;
    } else if (message.type === 'receipt' || message.type === 'refusal') {
      this.#replyDeadlinesMs.delete(message.question);
    } else if (message.type === 'error') {
      this.#replyDeadlinesMs.clear();
    }
    const frameDeadlineMs = performance.now() + this.#maxFrameGapMs + OVERDUE_MARGIN_MS;
    if (this.isWelcomed) this.overdueAtMs = Math.min(frameDeadlineMs, this.getReplyDeadlineMs());
    listener.onMessage(message);
  }
}

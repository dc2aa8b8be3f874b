/** @import { EndpointProber } from './endpoint-prober.js' */
/** @import { ClientMessage, ServerMessage } from './messages.js' */

const OVERDUE_MARGIN_MS = 1000;
const INITIAL_FRAME_GAP_MS = 1000;
const ANSWER_REPLY_TIMEOUT_MS = 500;
const CLOSE_CODE_ABNORMAL = 1006;

/**
 * @typedef {object} ConnectionListener
 * @property {() => void} onOpen
 * @property {(message: ServerMessage) => void} onMessage
 * @property {(code: number, reason: string) => void} onClose
 */

/** One WebSocket. It answers pings and tracks when the server's next frame is overdue. */
export class Connection {
  /** The start of the WebSocket handshake. */
  dialedAtMs = performance.now();
  isOpen = false;
  isWelcomed = false;
  /** Whether the server has asked the session to join another node. */
  isMoving = false;
  /** The first ping since the session's last dial or open question. */
  firstPingAtMs = Infinity;
  #maxFrameGapMs = INITIAL_FRAME_GAP_MS;
  /** @type {WebSocket | undefined} */
  #socket;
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
    if (message.type === 'answer') {
      this.overdueAtMs = Math.min(this.overdueAtMs, performance.now() + ANSWER_REPLY_TIMEOUT_MS + OVERDUE_MARGIN_MS);
    }
  }

  /**
   * Detaches the listener at once, because the closing handshake can take many seconds on a dead link.
   * @param {number} code
   */
  close(code) {
    this.#abortController.abort();
    this.#socket?.close(code);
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
    }
    if (this.isWelcomed) this.overdueAtMs = performance.now() + this.#maxFrameGapMs + OVERDUE_MARGIN_MS;
    listener.onMessage(message);
  }
}

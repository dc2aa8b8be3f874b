/** @import { ClientMessage, ServerMessage } from './messages.js' */

const OVERDUE_MARGIN_MS = 1000;
const INITIAL_FRAME_GAP_MS = 1000;
const ANSWER_REPLY_TIMEOUT_MS = 500;
const CLOSE_CODE_ABNORMAL = 1006;

/**
 * @typedef {object} ConnectionListener
 * @property {() => void} onOpen
 * @property {() => void} onJoin Precedes `onMessage` for the first welcome.
 * @property {(message: ServerMessage) => void} onMessage
 * @property {(code: number, reason: string) => void} onClose
 */

/** One WebSocket. It answers pings and tracks when the server's next frame is overdue. */
export class Connection {
  /** @readonly */
  dialedAtMs = performance.now();
  isOpen = false;
  isWelcomed = false;
  /** Whether the server has asked the session to join another node. */
  isMoving = false;
  lastFrameAtMs = -Infinity;
  #maxFrameGapMs = INITIAL_FRAME_GAP_MS;
  /** @type {WebSocket | undefined} */
  #socket;
  #abortController = new AbortController();

  /**
   * @param {string} endpoint
   * @param {number} handshakeTimeoutMs
   * @param {ConnectionListener} listener Never called synchronously.
   */
  constructor(endpoint, handshakeTimeoutMs, listener) {
    /** The dialed URL, which may be a load balancer's, until the welcome names the serving node's own. */
    this.endpoint = endpoint;
    this.overdueAtMs = this.dialedAtMs + handshakeTimeoutMs;
    try {
      this.#socket = new WebSocket(endpoint);
    } catch (error) {
      // Browsers throw for a ws: endpoint on an https: page. Other endpoints may still work.
      reportError(error);
      queueMicrotask(() => listener.onClose(CLOSE_CODE_ABNORMAL, ''));
      return;
    }
    const options = { signal: this.#abortController.signal };
    this.#socket.addEventListener('open', () => this.#handleOpen(listener), options);
    this.#socket.addEventListener('close', (event) => listener.onClose(event.code, event.reason), options);
    this.#socket.addEventListener('message', (event) => this.#handleMessage(JSON.parse(event.data), listener), options);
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
      listener.onJoin();
    }
    if (this.isWelcomed) {
      this.lastFrameAtMs = performance.now();
      this.overdueAtMs = this.lastFrameAtMs + this.#maxFrameGapMs + OVERDUE_MARGIN_MS;
    }
    listener.onMessage(message);
  }
}

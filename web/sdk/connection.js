/** @import { ClientMessage, ServerMessage } from './messages.js' */

const WELCOME_TIMEOUT_MS = 1000;
const ANSWER_REPLY_TIMEOUT_MS = 500;
const CLOSE_CODE_ABNORMAL = 1006;

/**
 * @typedef {object} ConnectionListener
 * @property {() => void} onOpen
 * @property {(message: ServerMessage) => void} onMessage
 * @property {(code: number) => void} onClose
 */

/** One WebSocket. It answers pings and tracks when the server's next frame is due. */
export class Connection {
  /** @readonly */
  createdAtMs = performance.now();
  isWelcomed = false;
  frameDueAtMs = this.createdAtMs + WELCOME_TIMEOUT_MS;
  #maxFrameGapMs = WELCOME_TIMEOUT_MS;
  /** @type {WebSocket | undefined} */
  #socket;
  #abortController = new AbortController();

  /**
   * @param {string} endpoint
   * @param {ConnectionListener} listener Never called synchronously.
   */
  constructor(endpoint, listener) {
    /** @readonly */
    this.endpoint = endpoint;
    try {
      this.#socket = new WebSocket(endpoint);
    } catch (error) {
      // Browsers throw for a ws: endpoint on an https: page. Other endpoints may still work.
      reportError(error);
      queueMicrotask(() => listener.onClose(CLOSE_CODE_ABNORMAL));
      return;
    }
    const options = { signal: this.#abortController.signal };
    this.#socket.addEventListener('open', listener.onOpen, options);
    this.#socket.addEventListener('close', (event) => listener.onClose(event.code), options);
    this.#socket.addEventListener('message', (event) => this.#handleMessage(JSON.parse(event.data), listener), options);
  }

  /** @param {ClientMessage} message */
  send(message) {
    if (this.#socket?.readyState !== WebSocket.OPEN) return;
    this.#socket.send(JSON.stringify(message));
    if (message.type === 'answer') {
      this.frameDueAtMs = Math.min(this.frameDueAtMs, performance.now() + ANSWER_REPLY_TIMEOUT_MS);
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

  /**
   * @param {ServerMessage} message
   * @param {ConnectionListener} listener
   */
  #handleMessage(message, listener) {
    if (message.type === 'ping') {
      this.send({ type: 'pong', id: message.id });
      this.#maxFrameGapMs = message.next_ms;
    } else if (message.type === 'welcome') {
      this.isWelcomed = true;
    }
    this.frameDueAtMs = performance.now() + this.#maxFrameGapMs;
    listener.onMessage(message);
  }
}

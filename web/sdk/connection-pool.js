import { Connection } from './connection.js';
/** @import { ClientMessage, Join, ServerMessage } from './messages.js' */

const MAX_CONNECTION_COUNT = 3;
const HEDGE_OVERDUE_MS = 1000;
const DISCARD_OVERDUE_MS = 6000;
const MAX_DISCARD_OVERDUE_MS = 24_000;
const MIN_PROOF_INTERVAL_MS = 1000;
const CHECK_INTERVAL_MS = 100;
const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 1000;

const CLOSE_CODE_LEAVE = 1000;
const CLOSE_CODE_KEEP_SEAT = 4000;
const CLOSE_CODE_BAD_TOKEN = 4001;
const CLOSE_CODE_REPLACED = 4003;

/** @typedef {'left' | 'replaced' | 'unauthorized'} FinalState */
/** @typedef {'connecting' | 'connected' | 'reconnecting' | FinalState} ConnectionState */

/**
 * @typedef {object} Session
 * @property {() => Join} createJoin
 * @property {() => boolean} isReplaced Whether a newer session of this player is known to exist.
 * @property {() => boolean} isSettled Whether no question is open and no answer awaits its reply.
 * @property {(message: ServerMessage) => void} onMessage
 * @property {(state: ConnectionState) => void} onStateChange
 */

/** The connections of one session: reconnects with backoff, and hedges when every connection is overdue. */
export class ConnectionPool {
  /** @type {ConnectionState} */
  state = 'connecting';
  /** @type {Set<Connection>} */
  #connections = new Set();
  #endpoints;
  #session;
  #lastEndpoint = '';
  #failureCount = 0;
  #discardOverdueMs = DISCARD_OVERDUE_MS;
  /** @type {Map<Connection, number>} The first ping of each connection since the last join or open question. */
  #firstPingTimesMs = new Map();
  #isStopped = false;
  #lastCheckAtMs = performance.now();
  #checkTimer = setInterval(() => this.#checkOverdueConnections(), CHECK_INTERVAL_MS);
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #backoffTimer;

  /**
   * @param {string[]} endpoints
   * @param {Session} session
   */
  constructor(endpoints, session) {
    this.#endpoints = endpoints;
    this.#session = session;
    this.#openConnection();
  }

  /** @param {string[]} endpoints */
  setEndpoints(endpoints) {
    this.#endpoints = [...new Set(endpoints)];
  }

  /**
   * Sends `message` on every welcomed connection, which may be none. The server deduplicates.
   * @param {ClientMessage} message
   */
  send(message) {
    for (const connection of this.#connections) {
      if (connection.isWelcomed) connection.send(message);
    }
  }

  /** @param {FinalState} state */
  stop(state) {
    if (this.#isStopped) return;
    this.#isStopped = true;
    clearInterval(this.#checkTimer);
    clearTimeout(this.#backoffTimer);
    for (const connection of this.#connections) {
      connection.close(state === 'left' ? CLOSE_CODE_LEAVE : CLOSE_CODE_KEEP_SEAT);
    }
    this.#connections.clear();
    this.#setState(state);
  }

  #openConnection() {
    if (this.#session.isReplaced()) this.stop('replaced');
    if (this.#isStopped || this.#connections.size >= MAX_CONNECTION_COUNT) return;
    this.#lastEndpoint = this.#selectNextEndpoint();
    /** @type {Connection} */
    const connection = new Connection(this.#lastEndpoint, {
      onOpen: () => connection.send(this.#session.createJoin()),
      onMessage: (message) => this.#handleMessage(connection, message),
      onClose: (code) => this.#handleClose(connection, code),
    });
    this.#connections.add(connection);
    this.#firstPingTimesMs.clear();
  }

  /** Round robin that prefers an unused endpoint. A used one may be a load balancer, so it is worth a second join. */
  #selectNextEndpoint() {
    const startIndex = this.#endpoints.indexOf(this.#lastEndpoint) + 1;
    const candidates = [...this.#endpoints.slice(startIndex), ...this.#endpoints.slice(0, startIndex)];
    const usedEndpoints = [...this.#connections].map((connection) => connection.endpoint);
    return candidates.find((endpoint) => !usedEndpoints.includes(endpoint)) ?? candidates[0];
  }

  /**
   * @param {Connection} connection
   * @param {ServerMessage} message
   */
  #handleMessage(connection, message) {
    if (connection.isWelcomed) this.#setState('connected');
    if (message.type === 'welcome') this.#discardOverdueMs = DISCARD_OVERDUE_MS;
    if (!this.#isStopped) this.#session.onMessage(message);
    if (!this.#session.isSettled()) this.#firstPingTimesMs.clear();
    else if (message.type === 'ping') this.#closeSurplusConnections(connection);
  }

  /**
   * Each connection costs the server pings, so surplus ones prolong the overload that caused them. One ping does not
   * prove `connection` alive, because it may have been in flight when its node failed.
   * @param {Connection} connection
   */
  #closeSurplusConnections(connection) {
    const firstPingAtMs = this.#firstPingTimesMs.get(connection) ?? performance.now();
    this.#firstPingTimesMs.set(connection, firstPingAtMs);
    if (performance.now() - firstPingAtMs < MIN_PROOF_INTERVAL_MS) return;
    for (const other of this.#connections) {
      if (other !== connection) this.#discardConnection(other);
    }
  }

  /** @param {Connection} connection */
  #discardConnection(connection) {
    connection.close(CLOSE_CODE_KEEP_SEAT);
    this.#connections.delete(connection);
  }

  /**
   * @param {Connection} connection
   * @param {number} code
   */
  #handleClose(connection, code) {
    if (!this.#connections.delete(connection)) return;
    if (code === CLOSE_CODE_BAD_TOKEN) return this.stop('unauthorized');
    if (code === CLOSE_CODE_REPLACED) return this.stop('replaced');

    // A connection that ends right after its welcome counts as a failure; otherwise it would cause a busy loop.
    if (connection.isWelcomed && performance.now() - connection.createdAtMs > MAX_BACKOFF_MS) this.#failureCount = 0;
    clearTimeout(this.#backoffTimer);
    this.#backoffTimer = undefined;
    if (this.#failureCount > 0) this.#startBackoff();
    this.#failureCount++;
    this.#ensureResponsiveConnection();
  }

  #startBackoff() {
    const backoffMs = Math.min(MAX_BACKOFF_MS, INITIAL_BACKOFF_MS * 2 ** (this.#failureCount - 1));
    const jitteredBackoffMs = backoffMs * (0.5 + Math.random() / 2);
    this.#backoffTimer = setTimeout(() => {
      this.#backoffTimer = undefined;
      this.#ensureResponsiveConnection();
    }, jitteredBackoffMs);
  }

  #checkOverdueConnections() {
    for (const connection of this.#connections) {
      if (this.#getOverdueMs(connection) >= (connection.isWelcomed ? DISCARD_OVERDUE_MS : this.#discardOverdueMs)) {
        this.#discardConnection(connection);
        // With a fixed timeout, no join would complete while the server's queue is longer than that.
        if (!connection.isWelcomed) {
          this.#discardOverdueMs = Math.min(1.5 * this.#discardOverdueMs, MAX_DISCARD_OVERDUE_MS);
        }
      }
    }
    this.#ensureResponsiveConnection();
    this.#lastCheckAtMs = performance.now();
  }

  #ensureResponsiveConnection() {
    const responsive = [...this.#connections].filter((connection) => this.#getOverdueMs(connection) < HEDGE_OVERDUE_MS);
    if (this.state === 'connected' && !responsive.some((connection) => connection.isWelcomed)) {
      this.#setState('reconnecting');
    }
    if (responsive.length === 0 && this.#backoffTimer === undefined) this.#openConnection();
  }

  /**
   * When a frozen page resumes, timers can run before the frames that were queued meanwhile. The time since the last
   * check therefore counts only up to `CHECK_INTERVAL_MS`; the next check counts the rest.
   * @param {Connection} connection
   */
  #getOverdueMs(connection) {
    return Math.min(performance.now(), this.#lastCheckAtMs + CHECK_INTERVAL_MS) - connection.frameDueAtMs;
  }

  /** @param {ConnectionState} state */
  #setState(state) {
    if (state === this.state) return;
    this.state = state;
    this.#session.onStateChange(state);
  }
}

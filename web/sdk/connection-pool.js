import { AttemptBackoff } from './attempt-backoff.js';
import { Connection } from './connection.js';
import { EndpointProber } from './endpoint-prober.js';
/** @import { EndpointList } from './endpoint-list.js' */
/** @import { ClientMessage, Join, ServerMessage } from './messages.js' */

const MAX_CONNECTION_COUNT = 3;
const CHECK_INTERVAL_MS = 100;
const MIN_PROOF_INTERVAL_MS = 1000;
/** Covers TCP, TLS, the upgrade and the join on a 900 ms link. */
const INITIAL_JOIN_TIMEOUT_MS = 4000;
const JOIN_TIMEOUT_MARGIN_MS = 1000;
const MAX_JOIN_TIMEOUT_MS = 8000;
const INITIAL_UNPROBED_DIAL_DELAY_MS = 4000;
/** Exceeds the 120 s for which Firefox remembers a failed handshake. */
const MAX_UNPROBED_DIAL_DELAY_MS = 128_000;
const RACE_DELAY_MS = 1000;
const SLOW_HANDSHAKE_MS = 600;

const CLOSE_CODE_LEAVE = 1000;
const CLOSE_CODE_KEEP_SEAT = 4000;
const CLOSE_CODE_UNAUTHORIZED = 4001;
const CLOSE_CODE_TRY_NEXT_ENDPOINT = 4002;
const CLOSE_CODE_REPLACED = 4003;
const REMOVAL_REASONS = ['removed', 'banned', 'room_closed'];

/** @typedef {'left' | 'closed' | 'replaced' | 'unauthorized' | 'removed'} FinalState */
/** @typedef {'connecting' | 'connected' | 'reconnecting' | FinalState} ConnectionState */
/** @typedef {'off' | 'slow_links' | 'always'} StandbyMode */

/**
 * @typedef {object} PoolListener
 * @property {() => Join} createJoin
 * @property {() => boolean} isReplaced Whether a newer session of this player is known to exist.
 * @property {() => boolean} isSettled Whether no question is open and no answer awaits its reply.
 * @property {(message: ServerMessage) => void} onMessage
 * @property {(state: ConnectionState) => void} onStateChange
 */

/** The connections of one session. Implements the policy of scenarios/reconnect/README.md. */
export class ConnectionPool {
  /** @type {ConnectionState} */
  state = 'connecting';
  isStopped = false;
  closeReason = '';
  /** @type {Connection[]} Oldest first. Replaced, not mutated, so a loop may discard its elements. */
  #connections = [];
  #endpoints;
  #standbyMode;
  #listener;
  #backoff = new AttemptBackoff();
  #prober = new EndpointProber((endpoint, isAvailable) => this.#handleProbeResult(endpoint, isAvailable));
  #joinTimeoutMs = INITIAL_JOIN_TIMEOUT_MS;
  #unprobedDialDelayMs = INITIAL_UNPROBED_DIAL_DELAY_MS;
  #lastHandshakeMs = 0;
  #lastDialAtMs = 0;
  /** @type {Map<Connection, number>} The first ping of each connection since the last dial or open question. */
  #firstPingTimesMs = new Map();
  #lastCheckAtMs = performance.now();
  #checkTimer = setInterval(() => {
    this.#applyPolicy();
    this.#lastCheckAtMs = performance.now();
  }, CHECK_INTERVAL_MS);
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #backoffTimer;

  /**
   * @param {EndpointList} endpoints
   * @param {StandbyMode} standbyMode
   * @param {PoolListener} listener
   */
  constructor(endpoints, standbyMode, listener) {
    this.#endpoints = endpoints;
    this.#standbyMode = standbyMode;
    this.#listener = listener;
    this.#applyPolicy();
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
    if (this.isStopped) return;
    this.isStopped = true;
    clearInterval(this.#checkTimer);
    clearTimeout(this.#backoffTimer);
    this.#prober.cancelProbes();
    for (const connection of this.#connections) {
      connection.close(state === 'left' ? CLOSE_CODE_LEAVE : CLOSE_CODE_KEEP_SEAT);
    }
    this.#connections = [];
    this.#setState(state);
  }

  /** Runs after every event and timer. */
  #applyPolicy() {
    if (this.isStopped) return;
    if (this.#listHealthyConnections().some((connection) => connection.isWelcomed)) {
      this.#discardConnections((connection) => connection.isMoving);
    }
    const demand = this.#getDemand();
    if (demand === 'none') {
      clearTimeout(this.#backoffTimer);
      this.#prober.cancelProbes();
      this.#raceHandshakeWhenDue();
    } else {
      this.#startAttemptWhenDue(demand === 'standby');
    }

    if (this.#connections.some((connection) => connection.isWelcomed && !this.#isOverdue(connection))) {
      this.#setState('connected');
    } else if (this.state === 'connected') {
      this.#setState('reconnecting');
    }
  }

  /** Returns which kind of connection the session lacks. */
  #getDemand() {
    const healthy = this.#listHealthyConnections();
    if (healthy.length === 0) return 'active';
    return this.#usesStandby() && healthy.length === 1 && healthy[0].isWelcomed ? 'standby' : 'none';
  }

  /** A hung handshake is indistinguishable from a slow link's, so another endpoint is dialed beside it. */
  #raceHandshakeWhenDue() {
    if (this.#listHealthyConnections().some((connection) => connection.isOpen)) return;
    if (this.#connections.length >= MAX_CONNECTION_COUNT || performance.now() - this.#lastDialAtMs < RACE_DELAY_MS)
      return;
    const endpoint = this.#listCandidates(true).find((candidate) => !this.#endpoints.hasFailed(candidate));
    // The browser may queue this handshake behind the hung one, so it must not postpone the probes.
    if (endpoint) this.#addConnection(endpoint, 0);
  }

  #usesStandby() {
    if (this.#standbyMode === 'slow_links') return this.#lastHandshakeMs >= SLOW_HANDSHAKE_MS;
    return this.#standbyMode === 'always';
  }

  /** @param {boolean} isForStandby */
  #startAttemptWhenDue(isForStandby) {
    const candidates = this.#listCandidates(isForStandby);
    if (candidates.length === 0) return;
    if (this.#backoff.getRemainingMs(isForStandby) <= 0) {
      this.#backoff.recordAttempt();
      this.#startAttempt(candidates, isForStandby);
    }
    clearTimeout(this.#backoffTimer);
    this.#backoffTimer = setTimeout(() => this.#applyPolicy(), Math.ceil(this.#backoff.getRemainingMs(isForStandby)));
  }

  /**
   * @param {string[]} candidates
   * @param {boolean} isForStandby
   */
  #startAttempt(candidates, isForStandby) {
    const directEndpoint = candidates.find((endpoint) => !this.#needsProbe(endpoint));
    if (directEndpoint) {
      this.#dialEndpoint(directEndpoint);
    } else if (!isForStandby && performance.now() - this.#prober.startedAtMs >= this.#unprobedDialDelayMs) {
      // The page's Content-Security-Policy may block probes. The delay grows faster than Firefox's own (1.5 times).
      this.#unprobedDialDelayMs = Math.min(2 * this.#unprobedDialDelayMs, MAX_UNPROBED_DIAL_DELAY_MS);
      this.#dialEndpoint(candidates[0], { isOverdue: true });
    } else {
      this.#endpoints.recordUse(candidates[0]);
      this.#prober.probeEndpoint(candidates[0]);
    }
  }

  /** @param {boolean} requiresUnused */
  #listCandidates(requiresUnused) {
    return this.#endpoints.listCandidates().filter((endpoint) => !requiresUnused || !this.#isInUse(endpoint));
  }

  /** @param {string} endpoint */
  #isInUse(endpoint) {
    return this.#connections.some((connection) => connection.endpoint === endpoint);
  }

  /**
   * Whether a dial would probably fail, or would cost a connection that may still work.
   * @param {string} endpoint
   */
  #needsProbe(endpoint) {
    return (
      this.#endpoints.hasFailed(endpoint) ||
      (this.#isInUse(endpoint) && this.#endpoints.size > 1) ||
      this.#connections.some((connection) => !connection.isOpen) ||
      this.#connections.length >= MAX_CONNECTION_COUNT
    );
  }

  /**
   * @param {string} endpoint
   * @param {boolean} isAvailable
   */
  #handleProbeResult(endpoint, isAvailable) {
    if (!isAvailable) this.#endpoints.recordFailure(endpoint);
    else if (this.#listCandidates(this.#getDemand() === 'standby').includes(endpoint)) this.#dialEndpoint(endpoint);
    this.#applyPolicy();
  }

  /** @param {string} endpoint */
  #dialEndpoint(endpoint, { isOverdue = false } = {}) {
    if (this.#listener.isReplaced()) return this.stop('replaced');
    this.#prober.cancelProbes();
    const previousConnections = this.#connections;
    this.#freeConnectionSlot();
    if (previousConnections.some((closed) => !closed.isWelcomed && !this.#connections.includes(closed))) {
      // With a fixed timeout, no join would complete while the link or the server's queue is slower than that.
      this.#joinTimeoutMs = Math.min(2 * this.#joinTimeoutMs, MAX_JOIN_TIMEOUT_MS);
    }
    this.#addConnection(endpoint, isOverdue ? 0 : this.#joinTimeoutMs);
  }

  /**
   * @param {string} endpoint
   * @param {number} handshakeTimeoutMs
   */
  #addConnection(endpoint, handshakeTimeoutMs) {
    this.#lastDialAtMs = performance.now();
    this.#endpoints.recordUse(endpoint);
    /** @type {Connection} */
    const connection = new Connection(endpoint, handshakeTimeoutMs, {
      onOpen: () => this.#handleOpen(connection),
      onJoin: () => this.#handleJoin(performance.now() - connection.dialedAtMs),
      onMessage: (message) => this.#handleMessage(connection, message),
      onClose: (code, reason) => this.#handleClose(connection, code, reason),
    });
    this.#connections = [...this.#connections, connection];
    this.#firstPingTimesMs.clear();
  }

  #freeConnectionSlot() {
    // A browser would queue the new handshake behind a pending one to the same address (RFC 6455, section 4.1).
    this.#discardConnections((connection) => !connection.isOpen);
    if (this.#connections.length < MAX_CONNECTION_COUNT) return;
    const [lastActive] = this.#connections
      .filter((connection) => connection.isWelcomed)
      .sort((left, right) => right.lastFrameAtMs - left.lastFrameAtMs);
    const [longestOverdue] = this.#connections
      .filter((connection) => connection !== lastActive)
      .sort((left, right) => left.overdueAtMs - right.overdueAtMs);
    this.#discardConnections((connection) => connection === longestOverdue);
  }

  /** @param {Connection} connection */
  #handleOpen(connection) {
    this.#lastHandshakeMs = performance.now() - connection.dialedAtMs;
    connection.overdueAtMs = connection.dialedAtMs + this.#joinTimeoutMs;
    connection.send(this.#listener.createJoin());
    // Losing a race is not a failure of the endpoint.
    for (const other of this.#connections) {
      if (!other.isOpen) other.close(CLOSE_CODE_KEEP_SEAT);
    }
    this.#connections = this.#connections.filter((other) => other.isOpen);
    this.#applyPolicy();
  }

  /** @param {number} durationMs The time from the dial to the welcome. */
  #handleJoin(durationMs) {
    this.#joinTimeoutMs = Math.min(INITIAL_JOIN_TIMEOUT_MS, durationMs + JOIN_TIMEOUT_MARGIN_MS);
    this.#unprobedDialDelayMs = INITIAL_UNPROBED_DIAL_DELAY_MS;
    this.#endpoints.recordWelcome();
  }

  /**
   * @param {Connection} connection
   * @param {ServerMessage} message
   */
  #handleMessage(connection, message) {
    if (message.type === 'welcome' || message.type === 'move') this.#endpoints.setAnnounced(message.endpoints);
    if (message.type === 'move') this.#endpoints.excludeEndpoint(connection.endpoint);
    if (connection.isWelcomed) this.#setState('connected');
    if (!this.isStopped) this.#listener.onMessage(message);
    if (!this.#listener.isSettled()) this.#firstPingTimesMs.clear();
    else if (message.type === 'ping' && !connection.isMoving) this.#closeSurplusConnections(connection);
    this.#applyPolicy();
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
    const standby = this.#usesStandby()
      ? this.#listHealthyConnections().find((other) => other.endpoint !== connection.endpoint)
      : undefined;
    this.#discardConnections((other) => other !== connection && other !== standby);
  }

  /** @param {(connection: Connection) => boolean} predicate */
  #discardConnections(predicate) {
    for (const connection of this.#connections.filter(predicate)) {
      connection.close(CLOSE_CODE_KEEP_SEAT);
      this.#removeConnection(connection);
    }
  }

  /** @param {Connection} connection */
  #removeConnection(connection) {
    this.#connections = this.#connections.filter((other) => other !== connection);
    this.#endpoints.recordUse(connection.endpoint);
    if (!connection.isWelcomed) this.#endpoints.recordFailure(connection.endpoint);
  }

  /**
   * @param {Connection} connection
   * @param {number} code
   * @param {string} reason
   */
  #handleClose(connection, code, reason) {
    if (!this.#connections.includes(connection)) return;
    this.#removeConnection(connection);
    if (code === CLOSE_CODE_UNAUTHORIZED) {
      this.closeReason = reason;
      this.stop(REMOVAL_REASONS.includes(reason) ? 'removed' : 'unauthorized');
    }
    if (code === CLOSE_CODE_REPLACED) this.stop('replaced');
    if (code === CLOSE_CODE_TRY_NEXT_ENDPOINT) this.#endpoints.excludeEndpoint(connection.endpoint);
    this.#applyPolicy();
  }

  #listHealthyConnections() {
    return this.#connections.filter((connection) => !connection.isMoving && !this.#isOverdue(connection));
  }

  /**
   * When a frozen page resumes, timers can run before the frames that were queued meanwhile. The time since the last
   * check therefore counts only up to `CHECK_INTERVAL_MS`; the next check counts the rest.
   * @param {Connection} connection
   */
  #isOverdue(connection) {
    return Math.min(performance.now(), this.#lastCheckAtMs + CHECK_INTERVAL_MS) >= connection.overdueAtMs;
  }

  /** @param {ConnectionState} state */
  #setState(state) {
    if (state === this.state) return;
    this.state = state;
    this.#listener.onStateChange(state);
  }
}

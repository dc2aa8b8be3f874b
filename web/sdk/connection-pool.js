import { Connection } from './connection.js';
import { EndpointProber } from './endpoint-prober.js';
import { watchNetworkChanges } from './network-changes.js';
/** @import { EndpointList } from './endpoint-list.js' */
/** @import { ClientMessage, Join, ServerMessage, Welcome } from './messages.js' */

const MAX_CONNECTION_COUNT = 12;
const CHECK_INTERVAL_MS = 100;
const MIN_PROOF_INTERVAL_MS = 1000;
/** Covers TCP, TLS, the upgrade and the join on a 900 ms link. */
const PREFERRED_ATTEMPT_MS = 4000;
/** Every endpoint is dialed within this time, however many there are. The server's reconnect allowance includes it. */
const STAGGER_SPAN_MS = 1000;
/** An attempt without a welcome is replaced after this long, which bounds the backoff of TCP's retransmissions. */
const ATTEMPT_TIMEOUT_MS = 8000;
/**
 * A node that has completed the handshake is probably waiting for an election, which other attempts would only slow.
 * A fast link joins over 2 s sooner than the reconnect allowance assumes, which covers this further delay.
 */
const ELECTION_WAIT_MS = 1000;
const JOIN_MARGIN_MS = 1000;
/** With one frozen node of three behind a load balancer, 8 attempts all reach it once in 6,561 reconnects. */
const MAX_PARALLEL_ATTEMPT_COUNT = 8;
/** At a shorter interval, the clients that notice a failure first fill the proxy, which then refuses the others. */
const PARALLEL_ATTEMPT_INTERVAL_MS = 300;
const PARALLEL_SPAN_MS = MAX_PARALLEL_ATTEMPT_COUNT * PARALLEL_ATTEMPT_INTERVAL_MS;
const REPLY_TIMEOUT_MS = 1500;
const MAX_REPLY_TIMEOUT_DOUBLINGS = 3;
const STANDBY_INTERVAL_MS = 5000;
const SLOW_HANDSHAKE_MS = 600;

const CLOSE_CODE_LEAVE = 1000;
const CLOSE_CODE_TOO_LARGE = 1009;
const CLOSE_CODE_SURPLUS = 4000;
const CLOSE_CODE_UNAUTHORIZED = 4001;
const CLOSE_CODE_TRY_NEXT_ENDPOINT = 4002;
const CLOSE_CODE_REPLACED = 4003;
/** Unlike the browser's own 1001, no proxy sends it. */
const CLOSE_CODE_SESSION_ENDED = 4005;
const REMOVAL_REASONS = ['removed', 'banned', 'room_closed'];

/** @typedef {'left' | 'closed' | 'replaced' | 'unauthorized' | 'removed'} FinalState */
/** @typedef {'connecting' | 'connected' | 'reconnecting' | FinalState} ConnectionState */
/** @typedef {'off' | 'slow_links' | 'always'} StandbyMode */

/**
 * @typedef {object} PoolListener
 * @property {() => Join} createJoin
 * @property {() => boolean} isReplaced Whether a newer session of this player is known to exist.
 * @property {() => boolean} isSettled Whether no question is open and no answer awaits its reply.
 * @property {(message: ServerMessage, connection: Connection) => void} onMessage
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
  #prober = new EndpointProber();
  #abortController = new AbortController();
  /** From the loss of the last healthy connection to the next welcome or proof. */
  #isRecovering = false;
  /** Until this time, the first attempt of a first join or a move is the only one, unless a connection fails. */
  #preferredUntilMs;
  /** A single endpoint may be a load balancer, behind which only a new attempt reaches another node. */
  #singleEndpointTimeoutMs = ATTEMPT_TIMEOUT_MS;
  #lastHandshakeMs = 0;
  /** False until a handshake or a refusal has been measured. */
  #isFastLink = false;
  #staggerEndMs = 0;
  #nextDialAtMs = -Infinity;
  #nextStandbyAtMs = -Infinity;
  #lastCheckAtMs = performance.now();
  #checkTimer = setInterval(() => {
    this.#applyPolicy();
    this.#lastCheckAtMs = performance.now();
  }, CHECK_INTERVAL_MS);
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #dialTimer;
  /** @type {(() => boolean) | undefined} */
  #isSuspended;

  /**
   * @param {EndpointList} endpoints
   * @param {StandbyMode} standbyMode
   * @param {PoolListener} listener
   * @param {boolean} isRejoin Whether the player had an earlier session, so that a question may be awaiting them.
   */
  constructor(endpoints, standbyMode, listener, isRejoin) {
    this.#preferredUntilMs = isRejoin ? -Infinity : performance.now() + PREFERRED_ATTEMPT_MS;
    this.#endpoints = endpoints;
    this.#standbyMode = standbyMode;
    this.#listener = listener;
    watchNetworkChanges(() => this.#reconnect(), this.#abortController.signal);
    // Firefox closes with 1001 before `pagehide`. Nodes of 0.3.0 would answer a new frame type with an error.
    globalThis.addEventListener?.('beforeunload', () => this.send({ type: 'pong', id: 0, unloading: true }), {
      signal: this.#abortController.signal,
    });
    // If the page returns from the back/forward cache, the next check reconnects.
    globalThis.addEventListener?.('pagehide', () => this.#closeForUnload(), {
      signal: this.#abortController.signal,
    });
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
    clearTimeout(this.#dialTimer);
    this.#abortController.abort();
    this.#closeConnections(() => true, state === 'left' ? CLOSE_CODE_LEAVE : CLOSE_CODE_SESSION_ENDED);
    this.#setState(state);
  }

  /**
   * Closes the connections as an unload does, so that an open question awaits the next page.
   * @param {() => boolean} isSuspended No connection is opened until it first returns false.
   */
  suspendConnections(isSuspended) {
    this.#isSuspended = isSuspended;
    this.#closeForUnload();
  }

  #closeForUnload() {
    this.#closeConnections(() => true, CLOSE_CODE_SESSION_ENDED, 'unload');
  }

  #reconnect() {
    const [current] = this.#listHealthyConnections();
    if (current) this.#endpoints.moveToFront(current.endpoint);
    this.#closeConnections(() => true);
    this.#endpoints.clearBackoffs();
    this.#prober = new EndpointProber();
    this.#handleLoss();
  }

  /** Runs after every event and timer. */
  #applyPolicy() {
    if (this.state === 'connecting' && this.#listener.isReplaced()) this.stop('replaced');
    if (this.isStopped) return;
    if (!this.#isSuspended?.()) this.#isSuspended = undefined;
    const healthyCount = this.#listHealthyConnections().length;
    if (healthyCount === 0 && !this.#isRecovering) {
      this.#isRecovering = true;
      this.#staggerEndMs = Infinity;
      for (const { endpoint } of this.#connections) this.#endpoints.moveToEnd(endpoint);
    }
    this.#closeExpiredConnections();
    if (this.#isRecovering || (healthyCount === 1 && this.#usesStandby())) this.#dialDueEndpoint();
    if (this.isStopped) return;

    if (this.#connections.some((connection) => connection.isWelcomed && !this.#isOverdue(connection))) {
      this.#setState('connected');
    } else if (this.state === 'connected') {
      this.#setState('reconnecting');
    }
  }

  /**
   * Closes the attempts that have timed out, and the moving connections that have a replacement. Those stay during a
   * question, because the gateway that sent the prompt has the tightest bound on the answer.
   */
  #closeExpiredConnections() {
    const nextTimeoutMs = 2 * this.#getAttemptTimeoutMs();
    for (const connection of this.#connections.filter((candidate) => this.#isOverdue(candidate))) {
      this.#preferredUntilMs = -Infinity;
      if (connection.isWelcomed) continue;
      this.#singleEndpointTimeoutMs = nextTimeoutMs;
      this.#closeConnections((other) => other === connection);
    }
    if (!this.#isRecovering && this.#listener.isSettled()) this.#closeConnections(({ isMoving }) => isMoving);
  }

  #getAttemptTimeoutMs() {
    return Math.min(ATTEMPT_TIMEOUT_MS, this.#endpoints.size === 1 ? this.#singleEndpointTimeoutMs : Infinity);
  }

  /** Doubles with each connection whose reply is overdue, because more joins would prolong an overload. */
  #getReplyTimeoutMs() {
    const overdueCount = this.#connections.filter((other) => performance.now() >= other.getReplyDeadlineMs()).length;
    return REPLY_TIMEOUT_MS * 2 ** Math.min(overdueCount, MAX_REPLY_TIMEOUT_DOUBLINGS);
  }

  #usesStandby() {
    if (this.#standbyMode === 'slow_links') return this.#lastHandshakeMs >= SLOW_HANDSHAKE_MS;
    return this.#standbyMode === 'always';
  }

  /** Keeps one attempt in flight to each endpoint. */
  #dialDueEndpoint() {
    const blockers = this.#connections.filter(({ isWelcomed }) => !isWelcomed || !this.#isRecovering);
    const earliestMs = Math.max(
      this.#isRecovering ? this.#nextDialAtMs : this.#nextStandbyAtMs,
      blockers.length > 0 ? this.#preferredUntilMs : -Infinity,
    );
    const candidates = this.#endpoints.listUrls().filter((url) => blockers.every(({ endpoint }) => endpoint !== url));
    const delaysMs = candidates.map(
      (url) => Math.max(earliestMs, this.#endpoints.getBackoffEndMs(url)) - performance.now(),
    );
    const dueEndpoint = candidates.find((_, index) => delaysMs[index] <= 0);
    clearTimeout(this.#dialTimer);
    if (dueEndpoint && this.#listener.isReplaced()) {
      this.stop('replaced');
    } else if (this.#isSuspended) {
      return;
    } else if (dueEndpoint) {
      this.#dialEndpoint(dueEndpoint);
      this.#dialDueEndpoint();
    } else if (candidates.length > 0) {
      this.#dialTimer = setTimeout(() => this.#applyPolicy(), Math.ceil(Math.min(...delaysMs)));
    } else if (this.#isRecovering && this.#endpoints.size === 1) {
      this.#dialParallelAttempt();
    }
  }

  /**
   * A load balancer may have passed the attempts to a frozen node, and a slow link has no time to wait for their
   * timeout. They share one deadline, because a browser may queue each handshake behind the first.
   */
  #dialParallelAttempt() {
    const attempts = this.#connections.filter(({ isWelcomed }) => !isWelcomed);
    const nowMs = performance.now();
    const endMs = this.#staggerEndMs - STAGGER_SPAN_MS + PARALLEL_SPAN_MS;
    if (nowMs < this.#preferredUntilMs || nowMs >= endMs || endMs === Infinity) return;
    if (attempts.length >= MAX_PARALLEL_ATTEMPT_COUNT || attempts.some(({ isOpen }) => isOpen)) return;
    const [{ endpoint, dialedAtMs, overdueAtMs }] = attempts;
    const delayMs = dialedAtMs + attempts.length * PARALLEL_ATTEMPT_INTERVAL_MS - nowMs;
    if (delayMs > 0) {
      this.#dialTimer = setTimeout(() => this.#applyPolicy(), Math.ceil(delayMs));
    } else {
      this.#openConnection(endpoint, overdueAtMs - nowMs);
      this.#dialParallelAttempt();
    }
  }

  /** @param {string} endpoint */
  #dialEndpoint(endpoint) {
    const jitter = (1 + Math.random()) / 2;
    // The first endpoint is often the failed one, and a slow link would learn that only after a round trip.
    const dialsPair = this.#staggerEndMs === Infinity && this.#lastHandshakeMs >= SLOW_HANDSHAKE_MS;
    const intervalMs = dialsPair ? 0 : STAGGER_SPAN_MS / Math.max(1, this.#endpoints.size - 1);
    this.#staggerEndMs = Math.min(this.#staggerEndMs, performance.now() + STAGGER_SPAN_MS);
    // On a fast link, one attempt usually succeeds within the span. More would load the replicas during their election.
    this.#nextDialAtMs = this.#isFastLink ? this.#staggerEndMs : performance.now() + intervalMs;
    this.#nextStandbyAtMs = performance.now() + STANDBY_INTERVAL_MS * jitter;
    this.#endpoints.recordDial(endpoint, jitter);
    this.#openConnection(endpoint, this.#getAttemptTimeoutMs());
  }

  /**
   * @param {string} endpoint
   * @param {number} timeoutMs
   */
  #openConnection(endpoint, timeoutMs) {
    this.#clearPings();
    /** @type {Connection} */
    const connection = new Connection(endpoint, timeoutMs, this.#prober, {
      getReplyTimeoutMs: () => this.#getReplyTimeoutMs(),
      onOpen: () => {
        this.#lastHandshakeMs = performance.now() - connection.dialedAtMs;
        this.#isFastLink = this.#lastHandshakeMs < SLOW_HANDSHAKE_MS;
        if (this.#isFastLink && this.#nextDialAtMs === this.#staggerEndMs) this.#nextDialAtMs += ELECTION_WAIT_MS;
        // Parallel attempts share a deadline only for their handshakes.
        connection.overdueAtMs = Math.max(connection.overdueAtMs, connection.dialedAtMs + this.#getAttemptTimeoutMs());
        connection.send(this.#listener.createJoin());
      },
      onMessage: (message) => this.#handleMessage(connection, message),
      onClose: (code, reason) => this.#handleClose(connection, code, reason),
    });
    this.#connections = [...this.#connections, connection];
  }

  /**
   * @param {Connection} connection
   * @param {ServerMessage} message
   */
  #handleMessage(connection, message) {
    if (message.type === 'welcome') this.#handleWelcome(connection, message);
    if (message.type === 'move') this.#handleMove(connection, message.endpoints);
    if (connection.isWelcomed && !this.#isOverdue(connection)) this.#setState('connected');
    if (!this.isStopped) this.#listener.onMessage(message, connection);
    if (!this.#listener.isSettled()) this.#clearPings();
    else if (message.type === 'ping') this.#closeSurplusConnections(connection);
    this.#applyPolicy();
  }

  /**
   * @param {Connection} connection
   * @param {Welcome} welcome
   */
  #handleWelcome(connection, welcome) {
    this.#endpoints.setAnnouncedUrls(welcome.endpoints);
    this.#isRecovering = false;
    this.#preferredUntilMs = this.#nextDialAtMs = -Infinity;
    this.#singleEndpointTimeoutMs = performance.now() - connection.dialedAtMs + JOIN_MARGIN_MS;
    this.#prober = new EndpointProber();
    // An attempt that has sent its join is kept, because the primary may evict an older connection for it.
    this.#closeConnections((other) => !other.isOpen);
    if (this.#connections.length > MAX_CONNECTION_COUNT) this.#closeConnections((other) => this.#isOverdue(other));
  }

  /**
   * @param {Connection} connection
   * @param {string[]} targetEndpoints
   */
  #handleMove(connection, targetEndpoints) {
    this.#endpoints.prependUrls(targetEndpoints);
    this.#endpoints.moveToEnd(connection.endpoint);
    if (this.#isRecovering) return;
    this.#endpoints.clearBackoffs();
    this.#preferredUntilMs = performance.now() + PREFERRED_ATTEMPT_MS;
  }

  /**
   * @param {Connection} connection
   * @param {number} code
   * @param {string} reason
   */
  #handleClose(connection, code, reason) {
    if (!this.#connections.includes(connection)) return;
    // A refusal takes one of a handshake's three round trips. The last handshake may have waited in a node's queue.
    if (performance.now() - connection.dialedAtMs < SLOW_HANDSHAKE_MS / 3) this.#isFastLink = true;
    // The node of a healthy connection is usually the room's primary, where a player costs least.
    if (code !== CLOSE_CODE_TRY_NEXT_ENDPOINT && this.#listHealthyConnections().includes(connection)) {
      this.#endpoints.moveToFront(connection.endpoint);
    } else {
      this.#endpoints.moveToEnd(connection.endpoint);
    }
    this.#connections = this.#connections.filter((other) => other !== connection);
    if (!connection.isOpen) this.#handleFailedHandshake(connection.endpoint);
    // Only its token can make a join too large.
    const isRefused = code === CLOSE_CODE_UNAUTHORIZED || (code === CLOSE_CODE_TOO_LARGE && !connection.isWelcomed);
    const isRemoval = REMOVAL_REASONS.includes(reason);
    const isTokenRenewed = connection.token !== undefined && connection.token !== this.#listener.createJoin().token;
    if (isRefused && (isRemoval || !isTokenRenewed)) {
      this.closeReason = reason;
      this.stop(isRemoval ? 'removed' : 'unauthorized');
    }
    if (code === CLOSE_CODE_REPLACED) this.stop('replaced');
    this.#handleLoss();
  }

  /** @param {string} endpoint */
  #handleFailedHandshake(endpoint) {
    this.#prober.recordFailure(endpoint);
    // A browser starts the next queued handshake only now.
    for (const other of this.#connections) {
      if (other.endpoint === endpoint && !other.isOpen)
        other.overdueAtMs = performance.now() + this.#getAttemptTimeoutMs();
    }
  }

  #handleLoss() {
    const hasFastAttempt = this.#isFastLink && this.#connections.some(({ isWelcomed }) => !isWelcomed);
    this.#preferredUntilMs = -Infinity;
    if (!hasFastAttempt || this.#staggerEndMs === Infinity) {
      this.#nextDialAtMs = -Infinity;
    } else if (this.#connections.some(({ isOpen, isWelcomed }) => isOpen && !isWelcomed)) {
      // Keeps that attempt's election wait.
      this.#nextDialAtMs = Math.max(this.#nextDialAtMs, this.#staggerEndMs);
    } else {
      this.#nextDialAtMs = this.#staggerEndMs;
    }
    this.#applyPolicy();
  }

  #clearPings() {
    for (const connection of this.#connections) connection.firstPingAtMs = Infinity;
  }

  /**
   * Each connection costs the server pings, so surplus ones prolong the overload that caused them. One ping does not
   * prove `connection` alive, because it may have been in flight when its node failed. The oldest healthy connection is
   * kept, because it has the best endpoint.
   * @param {Connection} connection
   */
  #closeSurplusConnections(connection) {
    connection.firstPingAtMs = Math.min(connection.firstPingAtMs, performance.now());
    if (performance.now() - connection.firstPingAtMs < MIN_PROOF_INTERVAL_MS) return;
    if (connection !== this.#listHealthyConnections()[0]) return;
    const standby = this.#connections.find(
      (other) =>
        this.#usesStandby() && !other.isMoving && !this.#isOverdue(other) && other.endpoint !== connection.endpoint,
    );
    this.#closeConnections((other) => other !== connection && other !== standby);
    this.#isRecovering = false;
  }

  /** @param {(connection: Connection) => boolean} predicate */
  #closeConnections(predicate, code = CLOSE_CODE_SURPLUS, reason = '') {
    const closedConnections = this.#connections.filter(predicate);
    this.#connections = this.#connections.filter((connection) => !closedConnections.includes(connection));
    for (const connection of closedConnections) connection.close(code, reason);
  }

  #listHealthyConnections() {
    return this.#connections.filter(
      (connection) => connection.isWelcomed && !connection.isMoving && !this.#isOverdue(connection),
    );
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

import {
  CLOSE_CODE_LEAVE,
  CLOSE_CODE_REPLACED,
  CLOSE_CODE_SESSION_ENDED,
  CLOSE_CODE_SURPLUS,
  CLOSE_CODE_TOO_LARGE,
  CLOSE_CODE_TRY_NEXT_ENDPOINT,
  CLOSE_CODE_UNAUTHORIZED,
} from './close-codes.js';
import { ATTEMPT_TIMEOUT_MS, Connection } from './connection.js';
import { EndpointProber } from './endpoint-prober.js';
import { watchNetworkChanges } from './network-changes.js';
import { isPrerendering } from './platform.js';
import { Standby } from './standby.js';
/** @import { ConnectionListener } from './connection.js' */
/** @import { EndpointList } from './endpoint-list.js' */
/** @import { ClientMessage, Join, ServerMessage, Welcome } from './messages.js' */

const MAX_CONNECTION_COUNT = 12;
const CHECK_INTERVAL_MS = 100;
const MIN_PROOF_INTERVAL_MS = 1000;
/** Covers TCP, TLS, the upgrade and the join on a 900 ms link. */
const PREFERRED_ATTEMPT_MS = 4000;
/** Every endpoint is dialed within this time, however many there are. The server's reconnect allowance includes it. */
const STAGGER_SPAN_MS = 1000;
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
const SLOW_HANDSHAKE_MS = 600;

const EVICTION_REASONS = ['removed', 'banned'];
const REMOVAL_REASONS = [...EVICTION_REASONS, 'room_closed'];

/** @typedef {'left' | 'closed' | 'replaced' | 'unauthorized' | 'removed'} FinalState */
/** @typedef {'connecting' | 'connected' | 'reconnecting' | FinalState} ConnectionState */
/** @typedef {'off' | 'slow_links' | 'always'} StandbyMode */

/**
 * @typedef {object} PoolListener
 * @property {() => Join} createJoin
 * @property {() => boolean} isReplaced Whether a newer session of this player is known to exist.
 * @property {() => boolean} isSettled Whether no question is open and no answer awaits its reply.
 * @property {(message: ServerMessage, connection: Connection) => void} onMessage
 * @property {() => void} onPromotion The new main connection has not been sent the submissions that await a reply.
 * @property {(state: ConnectionState) => void} onStateChange
 */

/** The main connections of one session, and its standby. Implements the policy of scenarios/reconnect/README.md. */
export class ConnectionPool {
  /** @type {ConnectionState} */
  state = 'connecting';
  isStopped = false;
  closeReason = '';
  /** @type {Connection[]} The main connections, oldest first. Replaced, not mutated, so a loop may discard its elements. */
  #connections = [];
  /** @type {{connection: Connection, atMs: number} | undefined} On the oldest healthy connection, since the last dial or promotion. */
  #firstRuling;
  #endpoints;
  #standby;
  #standbyMode;
  #listener;
  #prober = new EndpointProber();
  #abortController = new AbortController();
  /** From the loss of the last healthy connection to the next welcome or proof. */
  #isRecovering = false;
  /** Until this time, the first attempt of a first join or a move is the only one, unless a connection fails. */
  #preferredUntilMs;
  /** Behind a load balancer, only a new attempt reaches another node. */
  #balancerTimeoutMs = ATTEMPT_TIMEOUT_MS;
  #lastHandshakeMs = 0;
  /** False until a handshake or a refusal has been measured. */
  #isFastLink = false;
  #staggerEndMs = 0;
  #nextDialAtMs = -Infinity;
  #lastCheckAtMs = performance.now();
  #checkTimer = setInterval(() => {
    this.#applyPolicy();
    this.#lastCheckAtMs = performance.now();
  }, CHECK_INTERVAL_MS);
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #dialTimer;
  /** @type {(() => boolean) | undefined} */
  #isSuspended = isPrerendering;
  /** @type {ConnectionListener} */
  #connectionListener = {
    getReplyTimeoutMs: () => this.#getReplyTimeoutMs(),
    onOpen: (connection) => this.#handleOpen(connection),
    onMessage: (connection, message) => this.#handleMessage(connection, message),
    onClose: (connection, code, reason) => this.#handleClose(connection, code, reason),
  };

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
    this.#standby = new Standby(endpoints, {
      createJoin: listener.createJoin,
      getReplyTimeoutMs: () => this.#getReplyTimeoutMs(),
      isSettled: listener.isSettled,
      isOverdue: (connection) => this.#isOverdue(connection),
      onMessage: (message, connection) => {
        if (message.type !== 'welcome') listener.onMessage(message, connection);
        this.#applyPolicy();
      },
      onClose: (code, reason) => this.#handleStandbyClose(code, reason),
    });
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
   * Sends `message` on every welcomed main connection, which may be none, and on a standby that it concerns. The server
   * deduplicates.
   * @param {ClientMessage} message
   */
  send(message) {
    for (const connection of this.#connections) {
      if (connection.isWelcomed) connection.send(message);
    }
    this.#standby.sendIfRelevant(message);
  }

  /** @param {FinalState} state */
  stop(state) {
    if (this.isStopped) return;
    this.isStopped = true;
    clearInterval(this.#checkTimer);
    clearTimeout(this.#dialTimer);
    this.#abortController.abort();
    this.#closeAllConnections(state === 'left' ? CLOSE_CODE_LEAVE : CLOSE_CODE_SESSION_ENDED);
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
    this.#closeAllConnections(CLOSE_CODE_SESSION_ENDED, 'unload');
  }

  /**
   * @param {number} code
   * @param {string} [reason]
   */
  #closeAllConnections(code, reason) {
    this.#closeConnections(() => true, code, reason);
    this.#standby.close(code, reason);
  }

  #reconnect() {
    const [current] = this.#listHealthyConnections();
    if (current) this.#endpoints.moveToFront(current.endpoint);
    this.#closeAllConnections(CLOSE_CODE_SURPLUS);
    this.#endpoints.clearBackoffs();
    this.#prober = new EndpointProber();
    this.#handleLoss();
  }

  /** Runs after every event and timer. */
  #applyPolicy() {
    if (this.state === 'connecting' && this.#listener.isReplaced()) this.stop('replaced');
    if (this.isStopped) return;
    if (!this.#isSuspended?.()) this.#isSuspended = undefined;
    if (this.#listHealthyConnections().length === 0 && !this.#isRecovering) this.#startRecovery();
    this.#closeExpiredConnections();
    if (this.#isRecovering) this.#continueRecovery();
    else if (!this.#usesStandby()) this.#standby.close(CLOSE_CODE_SURPLUS);
    else if (this.#connections.length === 1) this.#standby.applyPolicy(this.#connections[0]);
    if (this.isStopped) return;

    if (this.#connections.some((connection) => this.#isResponsive(connection))) {
      this.#setState('connected');
    } else if (this.state === 'connected') {
      this.#setState('reconnecting');
    }
  }

  #startRecovery() {
    this.#isRecovering = true;
    this.#staggerEndMs = Infinity;
    this.#standby.cancelHandshake();
    for (const { endpoint } of this.#connections) this.#endpoints.moveToEnd(endpoint);
  }

  /** Promotes the standby and dials, as far as each is due. */
  #continueRecovery() {
    const standby = this.#standby.connection;
    if (standby && !this.#connections.some((connection) => this.#isResponsive(connection))) {
      // On a fast link, the promotion counts as the first dial. A slow link has no time to await its welcome.
      const isFirstDial = this.#isHealthy(standby) && this.#isFastLink && this.#staggerEndMs === Infinity;
      this.#promoteStandby(standby);
      if (isFirstDial && !this.#isAwaitingPromotion()) {
        this.#nextDialAtMs = this.#staggerEndMs = performance.now() + STAGGER_SPAN_MS;
      }
    }
    if (this.#isAwaitingPromotion()) return;
    // A connection that has resumed shows that the service was only slow, and further handshakes would slow it more.
    if (this.#listHealthyConnections().length === 0) this.#dialDueEndpoint();
  }

  /** Beside a silent main connection no promotion is awaited, because the silence has used up the server's wait. */
  #isAwaitingPromotion() {
    return this.#connections.length === 1 && performance.now() < this.#connections[0].promotionDeadlineMs;
  }

  /** @param {Connection} standby */
  #promoteStandby(standby) {
    this.#standby.releaseConnection();
    this.#clearPings();
    this.#firstRuling = undefined;
    this.#connections = [...this.#connections, standby];
    standby.promote(this.#connectionListener);
    this.#listener.onPromotion();
  }

  /**
   * Closes the attempts that have timed out, and the moving connections that have a replacement. Those stay during a
   * question, because the gateway that sent the prompt has the tightest bound on the answer.
   */
  #closeExpiredConnections() {
    const nextTimeoutMs = 2 * Math.min(ATTEMPT_TIMEOUT_MS, this.#balancerTimeoutMs);
    for (const connection of this.#connections.filter((candidate) => this.#isOverdue(candidate))) {
      this.#preferredUntilMs = -Infinity;
      if (connection.isWelcomed) continue;
      this.#balancerTimeoutMs = nextTimeoutMs;
      this.#closeConnections((other) => other === connection);
    }
    if (!this.#isRecovering && this.#listener.isSettled()) this.#closeConnections(({ isMoving }) => isMoving);
  }

  /** @param {string} url */
  #getAttemptTimeoutMs(url) {
    return Math.min(ATTEMPT_TIMEOUT_MS, this.#endpoints.isBalancerUrl(url) ? this.#balancerTimeoutMs : Infinity);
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
    const attempts = this.#connections.filter(({ isWelcomed }) => !isWelcomed);
    const isAwaitingWelcome = this.#connections.some((connection) => connection.isAwaitingWelcome);
    // An attempt to another URL may hang for ever, so it does not delay the only proven one.
    const isStaggered = (/** @type {string} */ url) => attempts.length === 0 || !this.#endpoints.isOnlyProvenUrl(url);
    const candidates = this.#endpoints.listUrls().filter((url) => attempts.every(({ endpoint }) => endpoint !== url));
    const delaysMs = candidates.map(
      (url) =>
        Math.max(
          isAwaitingWelcome ? this.#preferredUntilMs : -Infinity,
          isStaggered(url) ? this.#nextDialAtMs : -Infinity,
          this.#endpoints.getBackoffEndMs(url),
        ) - performance.now(),
    );
    const dueEndpoint = candidates.find((_, index) => delaysMs[index] <= 0);
    clearTimeout(this.#dialTimer);
    if (dueEndpoint && this.#listener.isReplaced()) {
      this.stop('replaced');
    } else if (this.#isSuspended) {
      return;
    } else if (dueEndpoint) {
      if (isStaggered(dueEndpoint)) this.#advanceStagger();
      this.#endpoints.recordDial(dueEndpoint, (1 + Math.random()) / 2);
      this.#openConnection(dueEndpoint, this.#getAttemptTimeoutMs(dueEndpoint));
      this.#dialDueEndpoint();
    } else {
      const delayMs = Math.min(...delaysMs, this.#dialParallelAttempts());
      if (delayMs < Infinity) this.#dialTimer = setTimeout(() => this.#applyPolicy(), Math.ceil(delayMs));
    }
  }

  /**
   * A load balancer may have passed the attempts to a frozen node, and a slow link has no time to wait for their
   * timeout. They share one deadline, because a browser may queue each handshake behind the first.
   * @returns {number} The time until the next one is due.
   */
  #dialParallelAttempts() {
    const attempts = this.#connections.filter(
      ({ isWelcomed, dialedUrl }) => !isWelcomed && this.#endpoints.isBalancerUrl(dialedUrl),
    );
    const nowMs = performance.now();
    const endMs = this.#staggerEndMs - STAGGER_SPAN_MS + PARALLEL_SPAN_MS;
    if (attempts.length === 0 || nowMs < this.#preferredUntilMs || nowMs >= endMs || endMs === Infinity)
      return Infinity;
    if (attempts.length >= MAX_PARALLEL_ATTEMPT_COUNT || attempts.some(({ isOpen }) => isOpen)) return Infinity;
    if (this.#connections.some((other) => other.isPromoting && this.#isResponsive(other))) return Infinity;
    const [{ dialedAtMs, overdueAtMs }] = attempts;
    const delayMs = dialedAtMs + attempts.length * PARALLEL_ATTEMPT_INTERVAL_MS - nowMs;
    if (delayMs > 0) return delayMs;
    this.#openConnection(this.#endpoints.rotateBalancerUrls(), overdueAtMs - nowMs);
    return this.#dialParallelAttempts();
  }

  #advanceStagger() {
    // The first endpoint is often the failed one, and a slow link would learn that only after a round trip.
    const dialsPair = this.#staggerEndMs === Infinity && this.#lastHandshakeMs >= SLOW_HANDSHAKE_MS;
    const intervalMs = dialsPair ? 0 : STAGGER_SPAN_MS / Math.max(1, this.#endpoints.size - 1);
    this.#staggerEndMs = Math.min(this.#staggerEndMs, performance.now() + STAGGER_SPAN_MS);
    // On a fast link, one attempt usually succeeds within the span. More would load the replicas during their election.
    this.#nextDialAtMs = this.#isFastLink ? this.#staggerEndMs : performance.now() + intervalMs;
  }

  /**
   * @param {string} endpoint
   * @param {number} timeoutMs
   */
  #openConnection(endpoint, timeoutMs) {
    this.#clearPings();
    this.#firstRuling = undefined;
    const connection = new Connection(endpoint, timeoutMs, this.#prober, this.#connectionListener);
    this.#connections = [...this.#connections, connection];
  }

  /** @param {Connection} connection */
  #handleOpen(connection) {
    this.#lastHandshakeMs = performance.now() - connection.dialedAtMs;
    this.#isFastLink = this.#lastHandshakeMs < SLOW_HANDSHAKE_MS;
    if (this.#isFastLink && this.#nextDialAtMs === this.#staggerEndMs) this.#nextDialAtMs += ELECTION_WAIT_MS;
    // Parallel attempts share a deadline only for their handshakes.
    const ownDeadlineMs = connection.dialedAtMs + this.#getAttemptTimeoutMs(connection.dialedUrl);
    connection.overdueAtMs = Math.max(connection.overdueAtMs, ownDeadlineMs);
    connection.send(this.#listener.createJoin());
  }

  /**
   * @param {Connection} connection
   * @param {ServerMessage} message
   */
  #handleMessage(connection, message) {
    if (message.type === 'welcome') this.#handleWelcome(connection, message);
    if (message.type === 'move') this.#handleMove(connection, message.endpoints);
    if (this.#isResponsive(connection)) this.#setState('connected');
    if (!this.isStopped) this.#listener.onMessage(message, connection);
    if (!this.#listener.isSettled()) this.#clearPings();
    else if (message.type === 'ping') this.#closeSurplusConnections(connection);
    if (message.type === 'ruling') this.#recordRuling(connection);
    this.#applyPolicy();
  }

  /**
   * @param {Connection} connection
   * @param {Welcome} welcome
   */
  #handleWelcome(connection, welcome) {
    this.#endpoints.setAnnouncedUrls(welcome, connection.dialedUrl);
    this.#endpoints.setSeatRefused(false);
    this.#isRecovering = false;
    this.#preferredUntilMs = this.#nextDialAtMs = -Infinity;
    this.#balancerTimeoutMs = connection.joinDurationMs + JOIN_MARGIN_MS;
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
    const standby = this.#standby.connection;
    if (standby && standby.endpoint === targetEndpoints[0] && this.#isHealthy(standby)) this.#promoteStandby(standby);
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
    if (reason === 'overloaded' && !this.#connections.some(({ isWelcomed }) => isWelcomed)) {
      this.#endpoints.setSeatRefused(true);
    }
    // Only its token can make a join too large.
    const isRefused = code === CLOSE_CODE_UNAUTHORIZED || (code === CLOSE_CODE_TOO_LARGE && !connection.isWelcomed);
    const isRemoval = REMOVAL_REASONS.includes(reason);
    const isTokenRenewed = connection.token !== undefined && connection.token !== this.#listener.createJoin().token;
    if (isRefused && (isRemoval || !isTokenRenewed)) {
      // A page takes its results as final if it was `connected` at the close, which only a confirmed main connection proves.
      if (reason === 'room_closed' && connection.isAwaitingWelcome && this.state === 'connected') {
        this.#setState('reconnecting');
      }
      this.closeReason = reason;
      this.stop(isRemoval ? 'removed' : 'unauthorized');
    }
    if (code === CLOSE_CODE_REPLACED) this.stop('replaced');
    this.#handleLoss();
  }

  /**
   * After an expired token or a closed room, the main connection may still be owed frames, so only it ends the session.
   * @param {number} code
   * @param {string} reason
   */
  #handleStandbyClose(code, reason) {
    if (code === CLOSE_CODE_REPLACED) this.stop('replaced');
    if (code === CLOSE_CODE_UNAUTHORIZED && EVICTION_REASONS.includes(reason)) {
      this.closeReason = reason;
      this.stop('removed');
    }
  }

  /** @param {string} endpoint */
  #handleFailedHandshake(endpoint) {
    this.#prober.recordFailure(endpoint);
    // A browser starts the next queued handshake only now.
    for (const other of this.#connections) {
      if (other.endpoint === endpoint && !other.isOpen)
        other.overdueAtMs = performance.now() + this.#getAttemptTimeoutMs(endpoint);
    }
  }

  #handleLoss() {
    const hasFastAttempt = this.#isFastLink && this.#connections.some(({ isAwaitingWelcome }) => isAwaitingWelcome);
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
    this.#keepIfProven(connection, connection.firstPingAtMs);
  }

  /**
   * Two rulings replace the pings, because questions can follow each other without a pause.
   * @param {Connection} connection
   */
  #recordRuling(connection) {
    if (connection !== this.#listHealthyConnections()[0]) return;
    if (this.#firstRuling?.connection !== connection) this.#firstRuling = { connection, atMs: performance.now() };
    if (this.#listener.isSettled()) this.#keepIfProven(connection, this.#firstRuling.atMs);
  }

  /**
   * @param {Connection} connection
   * @param {number} firstFrameAtMs
   */
  #keepIfProven(connection, firstFrameAtMs) {
    if (performance.now() - firstFrameAtMs < MIN_PROOF_INTERVAL_MS) return;
    if (connection !== this.#listHealthyConnections()[0]) return;
    this.#closeConnections((other) => other !== connection);
    this.#isRecovering = false;
  }

  /** @param {(connection: Connection) => boolean} predicate */
  #closeConnections(predicate, code = CLOSE_CODE_SURPLUS, reason = '') {
    const closedConnections = this.#connections.filter(predicate);
    this.#connections = this.#connections.filter((connection) => !closedConnections.includes(connection));
    for (const connection of closedConnections) {
      connection.close(code, reason);
      this.#standby.recordClose(connection);
    }
  }

  #listHealthyConnections() {
    return this.#connections.filter((connection) => this.#isHealthy(connection));
  }

  /** @param {Connection} connection */
  #isHealthy(connection) {
    return this.#isResponsive(connection) && !connection.isPromoting && !connection.isMoving;
  }

  /** @param {Connection} connection */
  #isResponsive(connection) {
    return connection.isWelcomed && !this.#isOverdue(connection);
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

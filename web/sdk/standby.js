import { CLOSE_CODE_SURPLUS } from './close-codes.js';
import { ATTEMPT_TIMEOUT_MS, Connection } from './connection.js';
import { EndpointProber } from './endpoint-prober.js';
/** @import { EndpointList } from './endpoint-list.js' */
/** @import { ClientMessage, Join, Ping, ServerMessage, Welcome } from './messages.js' */

const INITIAL_DELAY_MS = 1000;
/** A failure affects many sessions, and those without a main connection must get their handshakes first. */
const DELAY_AFTER_LOSS_MS = 10_000;
/**
 * A silent connection keeps its slots at a proxy until its closing handshake times out. Standbys that are dialed
 * meanwhile can fill the proxy, which then refuses the players who have no connection.
 */
const CLOSING_TIMEOUT_MS = 30_000;
const INITIAL_BACKOFF_MS = 500;
/** Behind a sticky load balancer, every attempt fails. */
const MAX_BACKOFF_MS = 300_000;
/** A standby that ends sooner counts as a failed attempt, because a full node drops each one. */
const STABLE_AGE_MS = 60_000;
/** A permit that arrives this soon after a standby's welcome may have been sent before it. */
const ANNOUNCEMENT_MS = 3000;
const MIN_JITTER = 0.2;

/**
 * @typedef {object} StandbyListener
 * @property {() => Join} createJoin
 * @property {() => number} getReplyTimeoutMs
 * @property {() => boolean} isSettled
 * @property {(connection: Connection) => boolean} isOverdue
 * @property {(message: ServerMessage, connection: Connection) => void} onMessage
 * @property {(code: number, reason: string) => void} onClose
 */

/** Keeps at most one standby connection beside a session's main one. scenarios/reconnect/README.md has the policy. */
export class Standby {
  /** @type {Connection | undefined} */
  #connection;
  /** @type {Connection | undefined} */
  #main;
  /** @type {Welcome | undefined} */
  #mainWelcome;
  /** @type {string[]} In dial order. Empty unless `#mainWelcome` offers a standby. */
  #urls = [];
  /** @type {string | undefined} The `main_node` in the join of `#connection`. */
  #joinedMainNode;
  /** The latest question whose prompt has arrived on `#connection`, or 0. */
  #hedgedQuestion = 0;
  /** @type {Ping | undefined} Kept until the dial, which `#closingEndMs` can postpone. */
  #unusedPermit;
  /** The dials since the last welcome. */
  #failedDialCount = 0;
  #backoffMs = INITIAL_BACKOFF_MS;
  #nextDialAtMs = Infinity;
  #closingEndMs = -Infinity;
  #prober = new EndpointProber();
  #endpoints;
  #listener;

  /**
   * @param {EndpointList} endpoints
   * @param {StandbyListener} listener
   */
  constructor(endpoints, listener) {
    this.#endpoints = endpoints;
    this.#listener = listener;
  }

  /** The standby, once it is welcomed. */
  get connection() {
    return this.#connection?.isWelcomed ? this.#connection : undefined;
  }

  /**
   * Dials or replaces the standby. A welcomed one is replaced only between questions, because a reply may still arrive on it.
   * @param {Connection} main The session's only other connection.
   */
  applyPolicy(main) {
    if (main.welcome !== this.#mainWelcome) this.#adoptMain(main);
    const connection = this.#connection;
    const permit = main.takeStandbyPermit();
    const isUnusable = connection && (this.#needsReplacement(connection) || (permit && this.#isDisowned(connection)));
    if (isUnusable && (!connection.isWelcomed || this.#listener.isSettled())) {
      connection.close(CLOSE_CODE_SURPLUS);
      this.recordClose(connection);
      this.#handleLoss(connection);
    }
    if (this.#connection) return;
    if (permit && this.#urls.length > 0) {
      this.#unusedPermit = permit;
      if (performance.now() >= this.#closingEndMs) this.#nextDialAtMs = -Infinity;
    }
    if ((this.#unusedPermit || !main.needsStandbyPermit) && performance.now() >= this.#nextDialAtMs) {
      if (this.#unusedPermit?.standby_endpoints?.length) this.#adoptUrls(main, this.#unusedPermit.standby_endpoints);
      this.#unusedPermit = undefined;
      this.#dialNextUrl(main);
    }
  }

  /**
   * Postpones the next dial if `closed` was silent and may hold a proxy's slots.
   * @param {Connection} closed A connection that the session has just closed.
   */
  recordClose(closed) {
    if (!closed.isWelcomed || !this.#listener.isOverdue(closed) || !this.#endpoints.isSharedHost(closed.dialedUrl))
      return;
    this.#closingEndMs = performance.now() + CLOSING_TIMEOUT_MS;
    this.#scheduleDial(DELAY_AFTER_LOSS_MS);
  }

  /** Gives up the connection without closing it. */
  releaseConnection() {
    this.#connection = undefined;
    // The next `applyPolicy` schedules a dial, also if the same main connection has recovered.
    this.#mainWelcome = undefined;
  }

  /**
   * Sends `message` if the server has hedged its question on the standby, or if it announces an unload.
   * @param {ClientMessage} message
   */
  sendIfRelevant(message) {
    const isRelevant = 'question' in message ? message.question === this.#hedgedQuestion : 'unloading' in message;
    if (isRelevant) this.connection?.send(message);
  }

  /** A handshake that has not completed can no longer help, and a browser would queue the others behind it. */
  cancelHandshake() {
    if (!this.#connection?.isOpen) this.close(CLOSE_CODE_SURPLUS);
  }

  /**
   * @param {number} code
   * @param {string} [reason]
   */
  close(code, reason) {
    if (!this.#connection) return;
    this.#connection.close(code, reason);
    this.releaseConnection();
  }

  /** @param {Connection} main */
  #adoptMain(main) {
    const hasRecovered = main === this.#main && !this.#mainWelcome;
    const isAfterLoss = this.#main && !this.#main.isMoving && !hasRecovered;
    const offeredUrls = main.welcome?.standby_endpoints ?? [];
    this.#main = main;
    this.#mainWelcome = main.welcome;
    this.#urls = main.node && offeredUrls.length > 0 ? this.#endpoints.listStandbyUrls(offeredUrls, main) : [];
    this.#unusedPermit = undefined;
    this.#failedDialCount = 0;
    this.#backoffMs = INITIAL_BACKOFF_MS;
    this.#scheduleDial(isAfterLoss ? DELAY_AFTER_LOSS_MS : INITIAL_DELAY_MS);
  }

  /**
   * Skips one URL for each failed dial, because the session may reach only its configured endpoints.
   * @param {Connection} main
   * @param {string[]} offeredUrls
   */
  #adoptUrls(main, offeredUrls) {
    const urls = this.#endpoints.listStandbyUrls(offeredUrls, main);
    const firstIndex = this.#failedDialCount % urls.length;
    this.#urls = [...urls.slice(firstIndex), ...urls.slice(0, firstIndex)];
  }

  /**
   * Returns whether a permit shows that the server has lost `standby`, whose own timeout takes up to 21.5 s. Behind a proxy
   * it is kept, because no other could follow for `CLOSING_TIMEOUT_MS`.
   * @param {Connection} standby
   */
  #isDisowned(standby) {
    return (
      standby.isWelcomed &&
      performance.now() >= standby.dialedAtMs + standby.joinDurationMs + ANNOUNCEMENT_MS &&
      !this.#endpoints.isSharedHost(standby.dialedUrl)
    );
  }

  /**
   * The server accepts a standby on the node that its join names only if there is no other node.
   * @param {Connection} standby
   */
  #needsReplacement(standby) {
    const sharesNode = standby.node === this.#main?.node && standby.node !== this.#joinedMainNode;
    return this.#listener.isOverdue(standby) || (standby.isWelcomed && (sharesNode || standby.isMoving));
  }

  /** @param {Connection} lost */
  #handleLoss(lost) {
    this.#connection = undefined;
    this.#failedDialCount = lost.isWelcomed ? 0 : this.#failedDialCount + 1;
    if (performance.now() - lost.dialedAtMs >= STABLE_AGE_MS) this.#backoffMs = INITIAL_BACKOFF_MS;
    const isFailure = lost.isWelcomed && !lost.isMoving && lost.node !== this.#main?.node;
    this.#scheduleDial(Math.max(this.#backoffMs, isFailure ? DELAY_AFTER_LOSS_MS : 0));
    this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
  }

  /** @param {number} maxDelayMs */
  #scheduleDial(maxDelayMs) {
    const delayMs = Math.round(maxDelayMs * (MIN_JITTER + (1 - MIN_JITTER) * Math.random()));
    this.#nextDialAtMs = this.#urls.length > 0 ? Math.max(performance.now(), this.#closingEndMs) + delayMs : Infinity;
  }

  /** @param {Connection} main */
  #dialNextUrl(main) {
    const [url, ...otherUrls] = this.#urls;
    this.#urls = [...otherUrls, url];
    this.#joinedMainNode = main.node;
    this.#hedgedQuestion = 0;
    this.#connection = new Connection(url, ATTEMPT_TIMEOUT_MS, this.#prober, {
      getReplyTimeoutMs: this.#listener.getReplyTimeoutMs,
      onOpen: (connection) => connection.send({ ...this.#listener.createJoin(), standby: true, main_node: main.node }),
      onMessage: (connection, message) => this.#handleMessage(connection, message),
      onClose: (connection, code, reason) => {
        if (connection !== this.#connection) return;
        if (!connection.isOpen) this.#prober.recordFailure(url);
        this.#handleLoss(connection);
        this.#listener.onClose(code, reason);
      },
    });
  }

  /**
   * @param {Connection} connection
   * @param {ServerMessage} message
   */
  #handleMessage(connection, message) {
    if (message.type === 'welcome') this.#prober = new EndpointProber();
    if (message.type === 'prompt') this.#hedgedQuestion = message.question;
    if (message.type === 'move' && this.#main && this.#urls.length > 0) {
      this.#urls = this.#endpoints.listStandbyUrls(message.endpoints, this.#main);
    }
    this.#listener.onMessage(message, connection);
  }
}

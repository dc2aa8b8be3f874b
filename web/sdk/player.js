import { bindElement } from './answer-binding.js';
import { Emitter } from './emitter.js';
import { EndpointList } from './endpoint-list.js';
import { getInputTimeMs } from './input-time.js';
import { Session } from './session.js';
import { checkChoice, checkEndpoints, checkInputTime, checkStandbyMode, checkToken } from './validation.js';
/** @import { ConnectionState, StandbyMode } from './connection-pool.js' */
/** @import { RoundSummary } from './round-summary.js' */
/** @import { PlayerEvents, SessionOptions } from './session.js' */

/**
 * An element of the host API's `tokens` array is a valid value.
 * @typedef {object} PlayerOptions
 * @property {string} token
 * @property {string[]} endpoints WebSocket URLs, best first.
 * @property {boolean} [discoverEndpoints] Whether to also use the endpoints that the server announces. Default `true`.
 * @property {StandbyMode} [standby] When to hold an idle connection to a second node, if the server offers one. It
 *   saves a reconnect when a node fails, and shortens the room's wait if the player falls silent. Default `always`.
 */

/**
 * Starts a session. No event is emitted before the calling code returns, so listeners added right away miss nothing.
 * @param {PlayerOptions} options
 */
export function joinRoom(options) {
  return new Player(options);
}

/**
 * A reactive framework calls the members of its state with a Proxy as `this`, which has no private fields.
 * @param {Player} player
 */
function bindMembers(player) {
  const prototype = Object.getPrototypeOf(player);
  for (const [name, { get }] of Object.entries(Object.getOwnPropertyDescriptors(Player.prototype))) {
    if (name === 'constructor') continue;
    const getMember = () => Reflect.get(prototype, name, player);
    const descriptor = get
      ? { get: getMember }
      : { value: (/** @type {unknown[]} */ ...args) => getMember().apply(player, args), writable: true };
    Object.defineProperty(player, name, { ...descriptor, configurable: true });
  }
}

/** A player or spectator in one room. */
export class Player {
  #events = new Emitter();
  #token;
  /** @type {SessionOptions} */
  #sessionOptions;
  #session;

  /** @param {PlayerOptions} options */
  constructor({ token, endpoints, discoverEndpoints = true, standby = 'always' }) {
    checkToken(token);
    checkEndpoints(endpoints);
    checkStandbyMode(standby);
    this.#token = token;
    this.#sessionOptions = {
      endpoints: new EndpointList(endpoints, discoverEndpoints),
      standby,
      getToken: () => this.#token,
      // The payload is frozen because a resent answer must equal the first copy.
      emitEvent: (name, payload) => this.#events.emitEvent(name, Object.freeze(payload)),
    };
    bindMembers(this);
    this.#session = new Session(this.#sessionOptions);
  }

  /** @returns {ConnectionState} */
  get state() {
    return this.#session.state;
  }

  /** The server's reason for ending the session: `banned`, `removed`, `room_closed`, `token_expired` or free text. */
  get closeReason() {
    return this.#session.closeReason;
  }

  /** The latest `standings` event of this session, if any. */
  get standings() {
    return this.#session.standings;
  }

  /**
   * Adds a listener. An exception in it is reported as uncaught and does not affect the session.
   * @template {keyof PlayerEvents} Name
   * @param {Name} name
   * @param {(payload: PlayerEvents[Name]) => void} listener
   * @returns {() => void} A function that removes the listener.
   */
  on(name, listener) {
    return this.#events.addListener(name, listener);
  }

  /**
   * Makes `element` answer on a deliberate primary press that began after the display, timed from its start. A touch
   * answers when it ends without having become a swipe, or at once if the element has `touch-action: none`.
   * @param {HTMLElement | SVGElement} element
   * @param {object} [options]
   * @param {string} [options.choice] At most 128 bytes of UTF-8.
   * @param {string[]} [options.keys] Page-wide shortcuts, as `KeyboardEvent.key` values in either letter case.
   * @returns {() => void} A function that removes the binding.
   */
  bindAnswer(element, { choice, keys = [] } = {}) {
    if (choice !== undefined) checkChoice(choice);
    return bindElement(element, keys, (inputAtMs) => this.#session.round?.beginPress(inputAtMs, choice));
  }

  /**
   * Makes `element` decline the question, on the same presses as `bindAnswer`.
   * @param {HTMLElement | SVGElement} element
   * @param {object} [options]
   * @param {string[]} [options.keys]
   * @returns {() => void} A function that removes the binding.
   */
  bindPass(element, { keys = [] } = {}) {
    return bindElement(element, keys, (inputAtMs) => this.#session.round?.beginPass(inputAtMs));
  }

  /**
   * Answers the open question with the time from its display to `inputEvent`. For elements, prefer `bindAnswer`.
   * @param {{timeStamp: number}} inputEvent The event that began the input.
   * @param {string} [choice] At most 128 bytes of UTF-8.
   * @returns {boolean} `false` if no question is displayed, the player may not answer (again), or the cutoff has passed.
   */
  answer(inputEvent, choice) {
    const inputAtMs = getInputTimeMs(inputEvent);
    checkInputTime(inputAtMs);
    if (choice !== undefined) checkChoice(choice);
    return this.#session.round?.beginPress(inputAtMs, choice)?.commit() ?? false;
  }

  /**
   * Declines the open question, so that the room does not wait for this player. For elements, prefer `bindPass`.
   * @returns {boolean} `false` if there is no question that the player may still answer.
   */
  pass() {
    return this.#session.round?.pass('declined') ?? false;
  }

  /** Returns the time until the cutoff, or 0 if there is no question that the player may still answer. */
  getRemainingMs() {
    return this.#session.round?.getRemainingMs() ?? 0;
  }

  /**
   * Describes the latest question and the player's part in it, also after a reload.
   * @param {number} question
   * @returns {RoundSummary | undefined} `undefined` for any other question.
   */
  getRound(question) {
    const { summary } = this.#session;
    return summary?.question === question ? summary : undefined;
  }

  /**
   * Sets the token for future joins. Call this before the current token expires.
   * @param {string} token A token for the same room and player.
   */
  setToken(token) {
    checkToken(token);
    this.#token = token;
  }

  /** Gives up the seat and ends the session. Do not call this on unload: a reload must keep the seat. */
  leave() {
    this.#session.stop('left');
  }

  /** Ends the session and keeps the seat, as a reload does. */
  close() {
    this.#session.stop('closed');
  }

  /** In a final state, starts a new session with the same listeners and bindings. It replaces any other session. */
  rejoin() {
    if (!this.#session.isStopped) return;
    this.#session = new Session(this.#sessionOptions);
    this.#sessionOptions.emitEvent('state', this.state);
  }
}

import { ConnectionPool } from './connection-pool.js';
import { Outbox } from './outbox.js';
import { Round } from './round.js';
import { SeatStore } from './seat-store.js';
import { checkChoice, checkEndpoints, checkInputEvent, checkToken } from './validation.js';
/** @import { ConnectionState } from './connection-pool.js' */
/** @import * as Messages from './messages.js' */

const DEDUPLICATION_WINDOW_SIZE = 32;

/**
 * An element of the host API's `tokens` array is a valid value.
 * @typedef {object} PlayerOptions
 * @property {string} token
 * @property {string[]} endpoints WebSocket URLs, best first.
 * @property {boolean} [discoverEndpoints] Whether to also use the endpoints that the server announces. Default `true`.
 */

/**
 * Event names and payloads.
 * @typedef {object} PlayerEvents
 * @property {ConnectionState} state
 * @property {Messages.Welcome} welcome
 * @property {Messages.Prompt} prompt The listener must write the prompt to the DOM before it returns.
 * @property {Messages.Cutoff} cutoff
 * @property {Messages.Answer} answer
 * @property {Messages.Pass} pass
 * @property {Messages.Receipt} receipt
 * @property {Messages.Refusal} refusal
 * @property {Messages.Ruling} ruling
 * @property {Messages.ProtocolError} error
 */

/**
 * Starts a session. No event is emitted before the calling code returns, so listeners added right away miss nothing.
 * @param {PlayerOptions} options
 */
export function joinRoom(options) {
  return new Player(options);
}

/** One session of one player. */
export class Player {
  // crypto.randomUUID() is unavailable on http: origins other than localhost.
  #sessionId = Array.from(crypto.getRandomValues(new Uint32Array(4)), (word) => word.toString(36)).join('-');
  #events = new EventTarget();
  #outbox = new Outbox((answer) => this.#pool.send(answer));
  #token;
  #configuredEndpoints;
  #discoversEndpoints;
  /** @type {ConnectionPool} */
  #pool;
  /** @type {SeatStore | undefined} Set by the first welcome. */
  #store;
  /** @type {Round | undefined} */
  #round;
  #lastRuledQuestion = 0;
  /** @type {string[]} */
  #recentEventKeys = [];

  /** @param {PlayerOptions} options */
  constructor({ token, endpoints, discoverEndpoints = true }) {
    checkToken(token);
    checkEndpoints(endpoints);
    this.#token = token;
    this.#configuredEndpoints = [...endpoints];
    this.#discoversEndpoints = discoverEndpoints;
    this.#pool = new ConnectionPool(this.#configuredEndpoints, {
      createJoin: () => ({ type: 'join', token: this.#token, session_id: this.#sessionId }),
      isReplaced: () => this.#store?.isReplaced() ?? false,
      isSettled: () => this.#outbox.isEmpty() && (this.#round?.question ?? 0) <= this.#lastRuledQuestion,
      onMessage: (message) => this.#handleMessage(message),
      onStateChange: (state) => this.#handleStateChange(state),
    });
  }

  /** @returns {ConnectionState} */
  get state() {
    return this.#pool.state;
  }

  /**
   * Adds a listener. An exception in it is reported as uncaught and does not affect the session.
   * @template {keyof PlayerEvents} Name
   * @param {Name} name
   * @param {(payload: PlayerEvents[Name]) => void} listener
   * @returns {() => void} A function that removes the listener.
   */
  on(name, listener) {
    const handleEvent = (/** @type {Event} */ event) => listener(/** @type {CustomEvent} */ (event).detail);
    this.#events.addEventListener(name, handleEvent);
    return () => this.#events.removeEventListener(name, handleEvent);
  }

  /**
   * Answers the open question with the time from its display to `inputEvent`.
   * @param {{timeStamp: number}} inputEvent The `pointerdown` or `keydown` event.
   * @param {string} [choice] At most 128 bytes of UTF-8.
   * @returns {boolean} `false` if no question is displayed, the player may not answer (again), or the cutoff has passed.
   */
  answer(inputEvent, choice) {
    checkInputEvent(inputEvent);
    if (choice !== undefined) checkChoice(choice);
    return this.#round?.answer(inputEvent.timeStamp, choice) ?? false;
  }

  /**
   * Declines the open question, so that the room does not wait for this player.
   * @returns {boolean} `false` if there is no question that the player may still answer.
   */
  pass() {
    return this.#round?.pass() ?? false;
  }

  /** Returns the time until the cutoff, or 0 if there is no question that the player may still answer. */
  getRemainingMs() {
    return this.#round?.getRemainingMs() ?? 0;
  }

  /**
   * Sets the token for future reconnects.
   * @param {string} token A token for the same room and player.
   */
  setToken(token) {
    checkToken(token);
    this.#token = token;
  }

  /** Gives up the seat and ends the session. Do not call this on unload: a reload must keep the seat. */
  leave() {
    this.#pool.stop('left');
  }

  /** @param {ConnectionState} state */
  #handleStateChange(state) {
    if (state === 'left' || state === 'replaced' || state === 'unauthorized') {
      this.#round?.close();
      this.#outbox.clear();
      this.#store?.releaseSession();
    }
    this.#emit('state', state);
  }

  /** @param {Messages.ServerMessage} message */
  #handleMessage(message) {
    switch (message.type) {
      case 'welcome':
        this.#handleWelcome(message);
        break;
      case 'prompt':
        this.#handlePrompt(message);
        break;
      case 'cutoff':
        if (this.#findRound(message.question)?.lowerCutoff(message.cutoff_us)) this.#emit('cutoff', message);
        break;
      case 'receipt':
      case 'refusal':
        this.#outbox.acknowledge(message.question);
        this.#store?.recordReply(message.question);
        this.#handleDecision(message);
        break;
      case 'ruling':
        this.#lastRuledQuestion = Math.max(this.#lastRuledQuestion, message.question);
        this.#handleDecision(message);
        break;
      case 'error':
        this.#outbox.clear();
        this.#emit('error', message);
        break;
    }
  }

  /** @param {Messages.Welcome} welcome */
  #handleWelcome(welcome) {
    this.#outbox.flush();
    if (this.#discoversEndpoints) this.#pool.setEndpoints([...welcome.endpoints, ...this.#configuredEndpoints]);
    if (this.#store) return;
    this.#store = new SeatStore(welcome, this.#sessionId);
    // After a restart of the whole cluster, a new session gets no prompt that would trigger the resend.
    const saved = this.#store.loadRound();
    if (saved?.submission?.type === 'answer' && !saved.hasReply) this.#outbox.add(saved.submission);
    this.#emit('welcome', welcome);
  }

  /** @param {Messages.Prompt} prompt */
  #handlePrompt(prompt) {
    const { question } = prompt;
    if (question <= Math.max(this.#lastRuledQuestion, this.#round?.question ?? 0)) {
      const submission = this.#findRound(question)?.submission;
      if (submission) this.#pool.send(submission);
      return;
    }
    this.#round?.close();
    const round = new Round(prompt, this.#store?.loadRound(), {
      onDisplay: () => {
        this.#pool.send({ type: 'displayed', question });
        this.#store?.saveRound(round.createSnapshot());
      },
      onSubmit: (submission) => {
        if (submission.type === 'answer') this.#outbox.add(submission);
        else this.#pool.send(submission);
        this.#store?.saveRound(round.createSnapshot());
        this.#emit(submission.type, submission);
      },
    });
    this.#round = round;
    this.#emit('prompt', prompt);
    round.start();
  }

  /**
   * Closes the round, which another session may have answered, and emits `message` unless it is a duplicate.
   * @param {Messages.Receipt | Messages.Refusal | Messages.Ruling} message
   */
  #handleDecision(message) {
    this.#findRound(message.question)?.close();
    const key = `${message.type}:${message.question}`;
    if (this.#recentEventKeys.includes(key)) return;
    this.#recentEventKeys = [...this.#recentEventKeys, key].slice(-DEDUPLICATION_WINDOW_SIZE);
    this.#emit(message.type, message);
  }

  /** @param {number} question */
  #findRound(question) {
    return this.#round?.question === question ? this.#round : undefined;
  }

  /**
   * @template {keyof PlayerEvents} Name
   * @param {Name} name
   * @param {PlayerEvents[Name]} payload Frozen, because a resent answer must equal the first copy.
   */
  #emit(name, payload) {
    this.#events.dispatchEvent(new CustomEvent(name, { detail: Object.freeze(payload) }));
  }
}

import { randomUUID } from 'node:crypto';
import { BEHAVIORS } from './behaviors.js';
import { Connection } from './connection.js';
import { readClock } from './time.js';

/**
 * @typedef {import('./history.js').Json} Json
 * @typedef {{player_id: string, token: string, endpoints: string[]}} Grant
 * @typedef {{host: import('./host.js').Host, network: import('./network.js').Network,
 *   recorder: import('./history.js').Recorder}} Environment
 * @typedef {{prompt: Json, plan: import('./history.js').Plan, displayedAt: number, cutoffUs: number,
 *   onRuling?: () => void}} Turn One session's state for one question.
 */

const MAX_CONNECTION_COUNT = 3;
const ABANDON_AFTER_MS = 2000;

/** A client that reconnects, hedges and resends as the protocol prescribes, and answers according to its plans. */
export class Player {
  sessionId = randomUUID();
  link = { downlinkMs: 0, uplinkMs: 0 };
  /** @type {Map<number, import('./history.js').Plan>} */
  plans = new Map();
  /** @type {Connection[]} */
  connections = [];
  /** Answers without a reply, and passes without a ruling. @type {Json[]} */
  pendingFrames = [];
  /** @type {Map<number, Turn>} */
  #turns = new Map();
  #failureCount = 0;
  #retryAt = 0;

  /** @param {Environment} environment @param {string} roomId @param {Grant} grant @param {number} endpointIndex */
  constructor(environment, roomId, grant, endpointIndex) {
    this.environment = environment;
    this.roomId = roomId;
    this.grant = grant;
    this.endpointIndex = endpointIndex;
    this.watchdog = setInterval(() => this.#ensureConnection(), 100);
    this.openConnection();
  }

  openConnection() {
    const { endpoints } = this.grant;
    if (this.connections.length >= Math.min(MAX_CONNECTION_COUNT, new Set(endpoints).size)) return;
    const url = endpoints[this.endpointIndex++ % endpoints.length];
    if (this.connections.some((connection) => connection.url === url)) this.openConnection();
    else this.connections.push(new Connection(this, url));
  }

  /** @param {Connection[]} connections */
  dropConnections(connections = this.connections) {
    connections.forEach((connection) => connection.terminate());
    this.connections = this.connections.filter((connection) => !connections.includes(connection));
  }

  reloadPage() {
    this.dropConnections();
    this.sessionId = randomUUID();
    this.pendingFrames = [];
    this.#turns.clear();
    this.openConnection();
  }

  stop() {
    clearInterval(this.watchdog);
    this.dropConnections();
  }

  /** @param {Turn} turn */
  isCurrentSession(turn) {
    return this.#turns.get(turn.prompt.question) === turn;
  }

  /** Sends an answer or a pass on every connection, and again after each later welcome. @param {Json} frame */
  submitFrame(frame) {
    this.pendingFrames.push(frame);
    this.connections.filter(({ welcomed }) => welcomed).forEach((connection) => connection.sendFrame(frame));
  }

  /** @param {Connection} connection @param {Json} frame */
  handleFrame(connection, frame) {
    const turn = this.#turns.get(frame.question);
    if (frame.type === 'welcome') {
      this.#failureCount = 0;
      this.pendingFrames.forEach((pending) => connection.sendFrame(pending));
    } else if (frame.type === 'prompt' && !turn) {
      this.#startTurn(connection, frame);
    } else if (frame.type === 'cutoff' && turn) {
      turn.cutoffUs = Math.min(turn.cutoffUs, frame.cutoff_us);
    } else if (frame.type === 'receipt' || (frame.type === 'refusal' && frame.reason !== 'invalid_stamp')) {
      this.#removePendingFrames('answer', frame.question);
    } else if (frame.type === 'ruling') {
      this.#removePendingFrames('pass', frame.question);
      turn?.onRuling?.();
      delete turn?.onRuling;
      // Hedged connections survive a few questions, so that faults also hit sessions with several.
      if (frame.question % 3 === 0) this.dropConnections(this.connections.filter((other) => other !== connection));
    }
  }

  /** @param {Connection} connection */
  handleClose(connection) {
    this.connections = this.connections.filter((other) => other !== connection);
    this.#retryAt = readClock() + Math.random() * Math.min(900, 100 * (2 ** this.#failureCount++ - 1));
    this.#ensureConnection();
  }

  /** @param {string} type @param {number} question */
  #removePendingFrames(type, question) {
    this.pendingFrames = this.pendingFrames.filter((frame) => frame.type !== type || frame.question !== question);
  }

  /** @param {Connection} connection @param {Json} prompt */
  #startTurn(connection, prompt) {
    const plan = this.plans.get(prompt.question);
    connection.sendFrame({ type: 'displayed', question: prompt.question });
    if (!plan) return this.submitFrame({ type: 'pass', question: prompt.question });
    const turn = { prompt, plan, displayedAt: readClock(), cutoffUs: prompt.answer_window_ms * 1000 };
    this.#turns.set(prompt.question, turn);
    void BEHAVIORS[prompt.elapsed_us === undefined ? plan.behavior : 'honest'](this, turn);
  }

  #ensureConnection() {
    const now = readClock();
    if (now < this.#retryAt || this.connections.some(({ overdueAt }) => now < overdueAt)) return;
    const [oldest] = this.connections;
    if (this.connections.length === MAX_CONNECTION_COUNT && now > oldest.overdueAt + ABANDON_AFTER_MS) {
      this.dropConnections([oldest]);
    }
    this.openConnection();
  }
}

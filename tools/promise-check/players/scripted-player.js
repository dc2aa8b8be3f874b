import { readClock } from '../time.js';
import { BEHAVIORS } from './behaviors.js';
import { Connection } from './scripted-connection.js';

/**
 * @typedef {import('../history.js').Json} Json
 * @typedef {{prompt: Json, plan: import('../history.js').Plan, displayedAt: number, cutoffUs: number,
 *   onRuling?: () => void}} Participation One session's state for one question.
 */

const MAX_CONNECTION_COUNT = 3;
const ABANDON_AFTER_MS = 2000;

/** A second client, for behaviors that the SDK does not permit. Like the clients of release 0.1.0, it ignores `move`. */
export class ScriptedPlayer {
  endpointIndex = 0;
  /** @type {Connection[]} */
  connections = [];
  /** Answers without a reply, and passes without a ruling. @type {Json[]} */
  pendingFrames = [];
  /** @type {Map<number, Participation>} */
  #participations = new Map();
  #failureCount = 0;
  #retryAt = 0;
  #isStopped = false;

  /** @param {import('./device.js').Device} device */
  constructor(device) {
    this.device = device;
    this.watchdog = setInterval(() => this.#ensureConnection(), 100);
    this.openConnection();
  }

  openConnection() {
    if (this.#isStopped) return;
    const { endpoints } = this.device.grant;
    if (this.connections.length >= Math.min(MAX_CONNECTION_COUNT, new Set(endpoints).size)) return;
    const url = endpoints[this.endpointIndex++ % endpoints.length];
    if (this.connections.some((connection) => connection.url === url)) this.openConnection();
    else this.connections.push(new Connection(this, url));
  }

  /** @param {Connection[]} connections */
  dropConnections(connections = this.connections) {
    connections.forEach((connection) => connection.socket.terminate());
    this.connections = this.connections.filter((connection) => !connections.includes(connection));
  }

  reloadPage() {
    this.dropConnections();
    this.device.renewSessionId();
    this.pendingFrames = [];
    this.#participations.clear();
    this.openConnection();
  }

  hasPendingAnswer() {
    return this.pendingFrames.some(({ type }) => type === 'answer');
  }

  stop() {
    this.#isStopped = true;
    clearInterval(this.watchdog);
    this.dropConnections();
  }

  /** @param {Participation} participation */
  isCurrentSession(participation) {
    return this.#participations.get(participation.prompt.question) === participation;
  }

  /** Sends an answer or a pass on every connection, and again after each later welcome. @param {Json} frame */
  submitFrame(frame) {
    this.pendingFrames.push(frame);
    this.connections.filter(({ welcomed }) => welcomed).forEach((connection) => connection.sendFrame(frame));
  }

  /** @param {Connection} connection @param {Json} frame */
  handleFrame(connection, frame) {
    const participation = this.#participations.get(frame.question);
    if (frame.type === 'welcome') {
      this.#failureCount = 0;
      this.pendingFrames.forEach((pending) => connection.sendFrame(pending));
    } else if (frame.type === 'prompt' && !participation) {
      this.#startParticipation(connection, frame);
    } else if (frame.type === 'cutoff' && participation) {
      participation.cutoffUs = Math.min(participation.cutoffUs, frame.cutoff_us);
    } else if (frame.type === 'receipt' || (frame.type === 'refusal' && frame.reason !== 'invalid_stamp')) {
      this.#removePendingFrames('answer', frame.question);
    } else if (frame.type === 'ruling') {
      this.#removePendingFrames('pass', frame.question);
      participation?.onRuling?.();
      delete participation?.onRuling;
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
  #startParticipation(connection, prompt) {
    const plan = this.device.plans.get(prompt.question);
    connection.sendFrame({ type: 'displayed', question: prompt.question });
    if (!plan) return this.submitFrame({ type: 'pass', question: prompt.question });
    const participation = { prompt, plan, displayedAt: readClock(), cutoffUs: prompt.answer_window_ms * 1000 };
    this.#participations.set(prompt.question, participation);
    void BEHAVIORS[prompt.elapsed_us === undefined ? plan.behavior : 'honest'](this, participation);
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

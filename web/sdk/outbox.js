/** @import { Answer } from './messages.js' */

const FIRST_RESEND_MS = 1500;
// The server owes each copy a frame, so copies at a fixed rate would add to the overload that delays the reply.
const MAX_RESEND_INTERVAL_MS = 6000;
const MAX_PENDING_ANSWER_COUNT = 8;

/** Resends each answer until the server replies to it, also after its question has closed. */
export class Outbox {
  /** @type {Answer[]} */
  #answers = [];
  #send;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #resendTimer;

  /** @param {(answer: Answer) => void} send */
  constructor(send) {
    this.#send = send;
  }

  /**
   * Drops the oldest answer when full. Its question has a ruling by then, because later questions were opened.
   * @param {Answer} answer
   */
  add(answer) {
    if (this.#answers.some((pending) => pending.question === answer.question)) return;
    this.#answers = [...this.#answers, answer].slice(-MAX_PENDING_ANSWER_COUNT);
    this.flush();
  }

  /** @param {number} question */
  acknowledge(question) {
    this.#answers = this.#answers.filter((answer) => answer.question !== question);
  }

  /** @param {number} intervalMs The time until the next copy. */
  flush(intervalMs = FIRST_RESEND_MS) {
    clearTimeout(this.#resendTimer);
    if (this.#answers.length === 0) return;
    for (const answer of this.#answers) this.#send(answer);
    this.#resendTimer = setTimeout(() => this.flush(Math.min(2 * intervalMs, MAX_RESEND_INTERVAL_MS)), intervalMs);
  }

  isEmpty() {
    return this.#answers.length === 0;
  }

  clear() {
    this.#answers = [];
    clearTimeout(this.#resendTimer);
  }
}

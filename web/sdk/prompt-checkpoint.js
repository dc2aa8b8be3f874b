import { deleteLastQuestion, loadLastQuestion, saveLastQuestion } from './seat-store.js';
import { hashSessionId } from './session-hash.js';
/** @import { Prompt } from './messages.js' */

/**
 * Stores the last question that a session has received, which the server cannot know if its connection has failed.
 * A browser that crashes loses its latest writes, so the checkpoint exists only while the session is inactive: stopped,
 * hidden, unloaded or followed by another.
 */
export class PromptCheckpoint {
  #sessionHash;
  #hasLaterStart;
  #lastQuestion = 0;
  #isUnloaded = false;
  #abortController = new AbortController();

  /**
   * @param {string} sessionId
   * @param {() => boolean} hasLaterStart
   */
  constructor(sessionId, hasLaterStart) {
    this.#sessionHash = hashSessionId(sessionId);
    this.#hasLaterStart = hasLaterStart;
    for (const type of ['pagehide', 'pageshow', 'visibilitychange', 'storage']) {
      const handleEvent = () => {
        if (type === 'pagehide' || type === 'pageshow') this.#isUnloaded = type === 'pagehide';
        this.#updateStorage();
      };
      globalThis.addEventListener?.(type, handleEvent, { signal: this.#abortController.signal });
    }
  }

  /**
   * Must be called before the page gets the prompt.
   * @param {number} question
   */
  recordPrompt(question) {
    this.#lastQuestion = question;
    this.#updateStorage();
  }

  stop() {
    this.#abortController.abort();
    this.#updateStorage();
  }

  #updateStorage() {
    const isInactive =
      this.#abortController.signal.aborted || this.#isUnloaded || document.hidden || this.#hasLaterStart();
    const question = isInactive ? this.#lastQuestion : undefined;
    // Each write is a storage event in the other tabs.
    if (question === loadLastQuestion(this.#sessionHash)) return;
    // Full storage would keep the old value.
    deleteLastQuestion(this.#sessionHash);
    if (question !== undefined) saveLastQuestion(this.#sessionHash, question);
  }
}

/**
 * Returns whether this browser's checkpoints show that no earlier session has received `prompt`.
 * @param {Prompt} prompt
 */
export function isFirstDelivery({ question, earlier_sessions: sessionHashes, min_elapsed_us: minElapsedUs }) {
  if (!sessionHashes || minElapsedUs) return false;
  return sessionHashes.every((sessionHash) => (loadLastQuestion(sessionHash) ?? Infinity) < question);
}

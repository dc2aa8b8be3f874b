import { isPageHidden } from './platform.js';
import { loadCheckpoint, replaceCheckpoint } from './seat-store.js';
import { hashSessionId } from './session-hash.js';
/** @import { Prompt } from './messages.js' */
/** @import { RoundSnapshot } from './round.js' */

/**
 * Stores the last question that a session has received, and when. The server cannot know either after a link failure.
 * A browser that crashes loses its latest writes, so the checkpoint exists only while the session is inactive: stopped,
 * hidden, unloaded or followed by another.
 */
export class PromptCheckpoint {
  #sessionHash;
  #hasLaterStart;
  /** @type {RoundSnapshot} */
  #lastRound = { question: 0 };
  /** The last question that the player can have seen or heard in this session. */
  #presentedQuestion = 0;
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
   * Must be called before the page gets the prompt, and again when the origin changes.
   * @param {RoundSnapshot} snapshot
   */
  recordRound({ question, originEpochMs, resumedMs }) {
    this.#lastRound = { question, originEpochMs, resumedMs };
    this.#updateStorage();
  }

  /** @param {number} question A question whose sound has started, which a hidden page can play too. */
  recordPresentation(question) {
    this.#presentedQuestion = Math.max(this.#presentedQuestion, question);
    this.#updateStorage();
  }

  stop() {
    this.#abortController.abort();
    this.#updateStorage();
  }

  #updateStorage() {
    const isInactive =
      this.#abortController.signal.aborted || this.#isUnloaded || isPageHidden() || this.#hasLaterStart();
    const { question, resumedMs } = this.#lastRound;
    if (!isPageHidden()) this.#presentedQuestion = question;
    const isUnseen = question > this.#presentedQuestion && !resumedMs;
    replaceCheckpoint(this.#sessionHash, isInactive ? { ...this.#lastRound, isUnseen } : undefined);
  }
}

/**
 * Returns the checkpoints of the earlier sessions that have received `prompt`, earliest origin first, or `undefined`
 * unless this browser has a checkpoint of every earlier session.
 * @param {Prompt} prompt
 */
export function listEarlierDeliveries({ question, earlier_sessions: sessionHashes }) {
  const checkpoints = (sessionHashes ?? []).flatMap((sessionHash) => loadCheckpoint(sessionHash) ?? []);
  if (checkpoints.length !== sessionHashes?.length || checkpoints.some((other) => other.question > question))
    return undefined;
  return checkpoints
    .filter((checkpoint) => checkpoint.question === question)
    .sort((left, right) => Number(left.originEpochMs) - Number(right.originEpochMs));
}

import { hasErrorCode } from '../../host-client/errors.js';
import { isOutcomeUnknown } from '../console/error-text.js';
import { loadTabValue, saveTabValue } from '../console/tab-state.js';
/** @import { HostClient } from '../../host-client/index.js' */
/** @import { QuestionDraft } from './question-draft.js' */
/** @import { RoomContext } from './room-view.js' */

/** @typedef {{question: number, draft: QuestionDraft, body: Parameters<HostClient['openQuestion']>[2]}} Attempt */

/**
 * Opens each draft at most once. An attempt without a reply may have taken effect, so it is kept, also across a reload,
 * and its number stays the next one until the server has said which body that question has.
 */
export class QuestionOpener {
  nextQuestion = 1;
  #context;
  #onOpened;
  #valueName;
  /** @type {WeakSet<Attempt>} A repetition can succeed while the first request is still failing. */
  #openedAttempts = new WeakSet();

  /**
   * @param {RoomContext} context
   * @param {(attempt: Attempt) => void} onOpened Called once for each question that this tab opened.
   */
  constructor(context, onOpened) {
    this.#context = context;
    this.#onOpened = onOpened;
    this.#valueName = `attempts:${context.roomId}`;
  }

  /** @param {Attempt} attempt */
  async openQuestion(attempt) {
    saveTabValue(this.#valueName, [...this.#loadAttempts(), attempt]);
    await this.#sendAttempt(attempt);
  }

  /**
   * Repeats each attempt whose question exists. That opens nothing: the server only compares the bodies.
   * @param {number} lastQuestion
   */
  async resolveAttempts(lastQuestion) {
    for (const attempt of this.#loadAttempts().filter(({ question }) => question <= lastQuestion)) {
      await this.#sendAttempt(attempt).catch((error) => {
        if (!hasErrorCode(error, 'body_differs') && !hasErrorCode(error, 'room_closed')) throw error;
      });
    }
    this.nextQuestion = lastQuestion + 1;
  }

  /** @param {Attempt} attempt */
  async #sendAttempt(attempt) {
    try {
      await this.#context.client.openQuestion(this.#context.roomId, attempt.question, attempt.body);
    } catch (error) {
      if (!isOutcomeUnknown(error)) this.#removeAttempts((other) => other === attempt);
      if (!this.#openedAttempts.has(attempt)) throw error;
    }
    this.#openedAttempts.add(attempt);
    if (!this.#loadAttempts().includes(attempt)) return;
    this.#removeAttempts(({ question }) => question === attempt.question);
    this.#onOpened(attempt);
  }

  /** @returns {Attempt[]} */
  #loadAttempts() {
    return loadTabValue(this.#valueName) ?? [];
  }

  /** @param {(attempt: Attempt) => boolean} predicate */
  #removeAttempts(predicate) {
    saveTabValue(
      this.#valueName,
      this.#loadAttempts().filter((attempt) => !predicate(attempt)),
    );
  }
}

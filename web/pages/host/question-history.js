import { addAction, createActionButton } from '../console/actions.js';
import { createElement, createUserText, getElement, updateChildren } from '../shared/dom.js';
import { awaitsGrading } from './answer-key.js';
import { MAX_PAGE_SIZE } from './paging.js';
import { describeVerification, getQuestionText } from './result-text.js';
/** @import { QuestionState, Room } from '../../host-client/index.js' */
/** @import { RoomContext } from './room-view.js' */

const PAGE_SIZE = 100;
/** A judgement of an unselected question without points does not change the standings, so only a reread finds it. */
const FULL_REFRESH_INTERVAL_MS = 10_000;

/** The list of a room's questions, newest first. A new question takes the selection. */
export class QuestionHistory {
  #context;
  #onSelect;
  #panel = getElement('history-panel');
  #list = getElement('questions');
  #moreButton = getElement('more-questions');
  #maxQuestionCount = PAGE_SIZE;
  /** @type {Map<number, QuestionState>} */
  #statesByQuestion = new Map();
  #lastQuestion = 0;
  #selectedQuestion = 0;
  #fullRefreshAtMs = -Infinity;
  #version = '';

  /**
   * @param {RoomContext} context
   * @param {() => void} onSelect Called once a question that the user selected is displayed.
   */
  constructor(context, onSelect) {
    this.#context = context;
    this.#onSelect = onSelect;
    addAction(this.#moreButton, () => {
      this.#maxQuestionCount *= 2;
      this.#fullRefreshAtMs = -Infinity;
      return context.refreshView();
    });
  }

  /**
   * Returns the selected question, or `undefined` if the room has none.
   * @param {Room} room
   * @param {number | undefined} judgementCount That of the standings.
   */
  async refreshQuestions({ last_question: lastQuestion, closed }, judgementCount) {
    const omittedCount = Math.max(0, lastQuestion - this.#maxQuestionCount);
    const hasNewQuestion = lastQuestion > this.#lastQuestion;
    const version = `${lastQuestion}:${judgementCount}:${closed}`;
    if (version !== this.#version || performance.now() - this.#fullRefreshAtMs > FULL_REFRESH_INTERVAL_MS) {
      await this.#readQuestionsAfter(omittedCount);
      this.#version = version;
    } else if (lastQuestion > 0) {
      await Promise.all(
        [...new Set([this.#selectedQuestion, lastQuestion])].map((question) => this.#readQuestion(question)),
      );
    }
    if (hasNewQuestion) this.#selectedQuestion = this.#lastQuestion = lastQuestion;

    const states = this.listStates()
      .filter(({ question }) => question > omittedCount)
      .sort((left, right) => right.question - left.question);
    const items = states.map((state) => createElement('li', {}, this.#createButton(state)));
    updateChildren(this.#list, items);
    this.#panel.hidden = items.length === 0;
    this.#moreButton.hidden = omittedCount === 0;
    return this.#statesByQuestion.get(this.#selectedQuestion);
  }

  /**
   * Reads `question` again, and displays it.
   * @param {number} question
   */
  async selectQuestion(question) {
    this.#selectedQuestion = question;
    await this.#context.refreshView();
    this.#onSelect();
  }

  /** Returns the questions that have been read. */
  listStates() {
    return [...this.#statesByQuestion.values()];
  }

  /** @param {number} after */
  async #readQuestionsAfter(after) {
    const { client, roomId } = this.#context;
    for await (const state of client.listQuestions(roomId, { after: after || undefined, limit: MAX_PAGE_SIZE })) {
      this.#statesByQuestion.set(state.question, state);
    }
    this.#fullRefreshAtMs = performance.now();
  }

  /** @param {number} question */
  async #readQuestion(question) {
    this.#statesByQuestion.set(question, await this.#context.client.getQuestion(this.#context.roomId, question));
  }

  /** @param {QuestionState} state */
  #createButton(state) {
    const label = createElement(
      'span',
      { class: 'question-label' },
      createElement('span', { class: 'truncated' }, `${state.question}. `, createUserText(getQuestionText(state))),
      createElement('small', {}, ...summarizeOutcome(state)),
    );
    return createActionButton(label, { 'aria-current': `${state.question === this.#selectedQuestion}` }, () =>
      this.selectQuestion(state.question),
    );
  }
}

/** @param {QuestionState} state */
function summarizeOutcome(state) {
  const { outcome } = state;
  if (!outcome) return ['Open'];
  if (awaitsGrading(state)) return ['Not graded yet'];
  if (outcome.winner === null) return [outcome.voided ? 'Voided' : 'No winner'];
  const { label, severity } = describeVerification(outcome);
  return [createUserText(outcome.winner), severity === 'warning' ? ` won (${label})` : ' won'];
}

import { addAction, createActionButton } from '../console/actions.js';
import { createBadge, createElement, createUserText, getElement, updateChildren } from '../shared/dom.js';
import { formatDuration } from '../shared/format.js';
import { awaitsGrading } from './answer-key.js';
import { createChart, findWinnerByArrival } from './chart.js';
import { describeMissingRank, isAccepted, isDisqualified, listFlags } from './evidence-text.js';
import { reviewAnswer } from './judgements.js';
import { readListStart } from './paging.js';
import { describeFlag, TIE_EXPLANATION } from './result-text.js';
/** @import { PlayerAnswer, QuestionState, Room } from '../../host-client/index.js' */
/** @import { RoomContext } from './room-view.js' */

const PAGE_SIZE = 100;
const MAX_CHARTED_RANK = 8;
/** A late answer that would not have won adds to the evidence, but does not change the outcome. */
const MAX_CACHE_AGE_MS = 10_000;

/** Every player's outcome in a ruled question: a chart of the fastest and the winner, and a list of the others. */
export class AnswerList {
  #context;
  #container = getElement('answers');
  #chart = getElement('chart');
  #list = getElement('other-answers');
  #notes = getElement('answer-notes');
  #searchForm = /** @type {HTMLFormElement} */ (getElement('answer-search'));
  #maxAnswerCount = PAGE_SIZE;
  /** @type {{state: QuestionState, isFinal: boolean} | undefined} */
  #selection;
  #displayed = { cacheKey: '', atMs: 0 };

  /** @param {RoomContext} context */
  constructor(context) {
    this.#context = context;
    addAction(this.#searchForm, () => this.#reviewAnswer(this.#searchForm.player_id.value.trim()));
    addAction(getElement('more-answers'), () => {
      this.#maxAnswerCount *= 4;
      return context.refreshView();
    });
  }

  /**
   * @param {QuestionState | undefined} state
   * @param {Room} room
   */
  async showAnswers(state, room) {
    if (state?.question !== this.#selection?.state.question) {
      this.#container.hidden = true;
      this.#maxAnswerCount = PAGE_SIZE;
      this.#displayed.cacheKey = '';
    }
    this.#selection = state && { state, isFinal: room.closed };
    if (!state?.outcome) return;
    const cacheKey = JSON.stringify([state.outcome, this.#maxAnswerCount, room.closed]);
    if (cacheKey === this.#displayed.cacheKey && performance.now() - this.#displayed.atMs < MAX_CACHE_AGE_MS) return;

    const { client, roomId } = this.#context;
    const { items, hasMore } = await readListStart(
      (options) => client.listAnswers(roomId, state.question, options),
      this.#maxAnswerCount,
    );
    const { winner } = state.outcome;
    if (winner !== null && !items.some((answer) => answer.player_id === winner)) {
      items.push({ ...(await client.getAnswer(roomId, state.question, winner)), player_id: winner });
    }
    if (state !== this.#selection?.state) return;
    this.#showRows(items, state, hasMore);
    this.#displayed = { cacheKey, atMs: performance.now() };
  }

  /**
   * @param {PlayerAnswer[]} answers
   * @param {QuestionState} state
   * @param {boolean} hasMore
   */
  #showRows(answers, state, hasMore) {
    const winner = state.outcome?.winner ?? null;
    const ranking = answers.filter((answer) => answer.status === 'ranked');
    const tiedAnswers = new Set(
      ranking.filter(({ reaction_us }, index) =>
        [ranking[index - 1], ranking[index + 1]].some((other) => other?.reaction_us === reaction_us),
      ),
    );
    const isCharted = (/** @type {PlayerAnswer} */ answer) =>
      (answer.rank ?? Infinity) <= MAX_CHARTED_RANK || answer.player_id === winner;
    const createRow = (/** @type {PlayerAnswer} */ answer) =>
      createActionButton(createAnswerLabel(answer, state, tiedAnswers.has(answer)), { class: 'answer' }, () =>
        this.#reviewAnswer(answer.player_id),
      );
    updateChildren(this.#chart, createChart(answers.filter(isCharted), winner, createRow));
    updateChildren(
      this.#list,
      answers.filter((answer) => !isCharted(answer)).map((answer) => createElement('li', {}, createRow(answer))),
    );

    const arrivalWinner =
      hasMore || state.outcome?.judgements.length || state.outcome?.close_reason === 'time_limit'
        ? undefined
        : findWinnerByArrival(answers.filter(isAccepted));
    const flags = new Set(answers.flatMap((answer) => listFlags(answer, state)));
    const canJudge = !this.#selection?.isFinal && !state.outcome?.voided;
    const notes = [
      ...(arrivalWinner && arrivalWinner !== winner
        ? [['By arrival order, ', createUserText(arrivalWinner), ' would have won.']]
        : []),
      ...[...flags].map((flag) => [
        createBadge('flagged', 'warning'),
        ` ${describeFlag(flag)} A flag never changes the order.`,
      ]),
      ...(tiedAnswers.size > 0 ? [[createBadge('tie'), ` ${TIE_EXPLANATION}`]] : []),
      ['Select a player to see the evidence', canJudge ? ', or to disqualify them.' : '.'],
    ];
    updateChildren(
      this.#notes,
      notes.map((content) => createElement('li', {}, ...content)),
    );
    this.#searchForm.hidden = !hasMore;
    this.#container.hidden = answers.length === 0;
  }

  /** @param {string} playerId */
  async #reviewAnswer(playerId) {
    if (this.#selection) await reviewAnswer(this.#context, this.#selection.state.question, playerId);
  }
}

/**
 * @param {PlayerAnswer} answer
 * @param {QuestionState} state
 * @param {boolean} isTied
 */
function createAnswerLabel(answer, state, isTied) {
  const { player_id: playerId, rank, correct, evidence } = answer;
  const choice = createElement('small', {}, createUserText(evidence.choice ?? ''));
  if (typeof correct === 'boolean' && !awaitsGrading(state)) {
    choice.dataset.severity = correct ? 'success' : 'failure';
    choice.prepend(
      createElement('span', { role: 'img', 'aria-label': correct ? 'correct' : 'wrong' }, correct ? '✓ ' : '✗ '),
    );
  }
  const description = createElement(
    'span',
    { class: 'answer-description' },
    createElement('strong', {}, rank ? `${rank}. ` : '', createUserText(playerId)),
    choice.textContent ? choice : '',
    isDisqualified(playerId, state) ? createBadge('disqualified', 'failure') : '',
    answer.status === 'refused' ? createBadge('refused', 'failure') : '',
    listFlags(answer, state).length > 0 ? createBadge('flagged', 'warning') : '',
    isTied ? createBadge('tie') : '',
    rank ? '' : createElement('small', {}, describeMissingRank(answer, state)),
  );
  const time = evidence.reaction_us === undefined ? '' : formatDuration(evidence.reaction_us);
  return createElement(
    'span',
    { class: 'answer-label' },
    description,
    createElement('span', { class: 'number' }, time),
  );
}

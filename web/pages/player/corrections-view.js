import { createElement, createUserText, getElement } from '../shared/dom.js';
/** @import { JudgedOutcome, Ruling } from '../../sdk/index.js' */

const MAX_SHOWN_COUNT = 3;

/** Tells the player of the judgements and unread results of questions that are no longer displayed. */
export class CorrectionsView {
  #list = getElement('corrections');
  /** @type {Map<number, string | null>} The winner of each question, as the player last saw it. */
  #winnersByQuestion = new Map();

  /** @param {Ruling | JudgedOutcome} result */
  recordResult({ question, winner }) {
    this.#winnersByQuestion.set(question, winner);
  }

  /**
   * Call it before `recordResult`.
   * @param {JudgedOutcome} judgement
   * @param {string} playerId
   */
  showJudgement(judgement, playerId) {
    const { question, voided, winner, disqualified } = judgement;
    const previousWinner = this.#winnersByQuestion.get(question);
    if (!voided && winner === previousWinner && !disqualified.includes(playerId)) return;
    const row = createElement('p', { 'data-question': `${question}` }, ...describeJudgement(judgement, playerId));
    row.classList.toggle('own', [previousWinner, winner, ...disqualified].includes(playerId));
    this.#addRow(question, row);
  }

  /**
   * A judgement's row takes precedence.
   * @param {number} question
   * @param {import('./notices.js').Notice} notice
   */
  showOwnResult(question, { title, detail, severity }) {
    if (this.#list.querySelector(`[data-question="${question}"]`)) return;
    const text = `Question ${question}: ${title}${title.endsWith('!') ? '' : '.'} ${detail}`;
    const row = createElement('p', { 'data-question': `${question}` }, text);
    row.classList.toggle('own', severity !== undefined);
    this.#addRow(question, row);
  }

  clearRows() {
    this.#list.replaceChildren();
    this.#list.hidden = true;
    this.#winnersByQuestion.clear();
  }

  /**
   * @param {number} question
   * @param {HTMLElement} row
   */
  #addRow(question, row) {
    this.#list.querySelector(`[data-question="${question}"]`)?.remove();
    this.#list.prepend(row);
    // The player's own win or refusal, or a change to their result, is never dropped.
    for (const other of [...this.#list.querySelectorAll('p:not(.own)')].slice(MAX_SHOWN_COUNT)) other.remove();
    this.#list.hidden = false;
  }
}

/**
 * @param {JudgedOutcome} judgement
 * @param {string} playerId
 */
function describeJudgement({ question, voided, winner, disqualified }, playerId) {
  if (voided) return [`Question ${question} was voided. Nobody wins it.`];
  if (disqualified.includes(playerId)) return [`Question ${question}: the host disqualified you.`];
  const prefix = `Question ${question}: a player was disqualified. `;
  if (winner === null) return [`${prefix}Nobody wins it.`];
  return winner === playerId ? [`${prefix}You win it!`] : [prefix, createUserText(winner), ' wins it.'];
}

import { createElement, createUserText, getElement } from '../shared/dom.js';
/** @import { JudgedOutcome, Ruling } from '../../sdk/index.js' */

const MAX_SHOWN_COUNT = 3;

/**
 * Tells the player of the judgements and unread results of questions that are no longer displayed. A row expires with
 * its animation in player.css, which runs only while the row can be read.
 */
export class CorrectionsView {
  #list = getElement('corrections');
  /** @type {Map<number, {winner: string | null, isCorrect?: boolean}>} Each question, as the player last saw it. */
  #resultsByQuestion = new Map();

  constructor() {
    document.addEventListener('visibilitychange', () => this.#updateList());
    this.#list.addEventListener('animationend', ({ target }) => {
      /** @type {Element} */ (target).remove();
      this.#updateList();
    });
  }

  /** @param {Ruling} ruling */
  recordRuling({ question, winner, you }) {
    this.#resultsByQuestion.set(question, { winner, isCorrect: you.correct });
  }

  /**
   * @param {JudgedOutcome} judgement
   * @param {string} playerId
   */
  recordJudgement({ question, winner, correct_players: correctPlayers }, playerId) {
    const isCorrect = correctPlayers?.includes(playerId) ?? this.#resultsByQuestion.get(question)?.isCorrect;
    this.#resultsByQuestion.set(question, { winner, isCorrect });
  }

  /**
   * Records `judgement`, and lists it if it changes the winner or the player's result.
   * @param {JudgedOutcome} judgement
   * @param {string} playerId
   */
  showJudgement(judgement, playerId) {
    const { question, voided, winner, disqualified } = judgement;
    const previous = this.#resultsByQuestion.get(question);
    this.recordJudgement(judgement, playerId);
    const hasNewGrade = Boolean(previous?.isCorrect) !== Boolean(this.#resultsByQuestion.get(question)?.isCorrect);
    const isAffected = hasNewGrade || disqualified.includes(playerId);
    if (!voided && winner === previous?.winner && !isAffected) return;
    const content = describeJudgement(judgement, playerId, hasNewGrade);
    const row = createElement('p', { 'data-question': `${question}` }, ...content);
    row.classList.toggle('own', isAffected || [previous?.winner, winner].includes(playerId));
    this.#addRow(question, row);
  }

  /**
   * A judgement's row takes precedence.
   * @param {number} question
   * @param {import('./notices.js').Notice} notice
   */
  showOwnResult(question, { title, detail, severity }) {
    if (this.#list.querySelector(`[data-question="${question}"]:not(.unread-winner)`)) return;
    const text = `Question ${question}: ${title}${title.endsWith('!') ? '' : '.'} ${detail}`;
    const row = createElement('p', { 'data-question': `${question}` }, text);
    row.classList.toggle('own', severity !== undefined);
    this.#addRow(question, row);
  }

  /**
   * Names another player who has won. Only the newest such row is kept, and any other row of `question` takes precedence.
   * @param {number} question
   * @param {string} winner
   */
  showUnreadWinner(question, winner) {
    if (this.#list.querySelector(`[data-question="${question}"]`)) return;
    this.#list.querySelector('.unread-winner')?.remove();
    const attributes = { class: 'unread-winner', 'data-question': `${question}` };
    this.#addRow(question, createElement('p', attributes, `Question ${question}: `, createUserText(winner), ' won.'));
  }

  clearRows() {
    this.#list.replaceChildren();
    this.#updateList();
    this.#resultsByQuestion.clear();
  }

  /**
   * @param {number} question
   * @param {HTMLElement} row
   */
  #addRow(question, row) {
    this.#list.querySelector(`[data-question="${question}"]`)?.remove();
    this.#list.prepend(row);
    // The player's own win or refusal, or a change to their result, is never dropped unread.
    for (const other of [...this.#list.querySelectorAll('p:not(.own)')].slice(MAX_SHOWN_COUNT)) other.remove();
    this.#updateList();
  }

  #updateList() {
    this.#list.hidden = this.#list.childElementCount === 0;
    this.#list.classList.toggle('paused', document.hidden);
  }
}

/**
 * @param {JudgedOutcome} judgement
 * @param {string} playerId
 * @param {boolean} hasNewGrade Whether the player's answer became correct or wrong.
 */
function describeJudgement(
  { question, voided, winner, disqualified, correct_players: correctPlayers },
  playerId,
  hasNewGrade,
) {
  if (voided) return [`Question ${question} was voided. Nobody wins it.`];
  if (disqualified.includes(playerId)) return [`Question ${question}: the host disqualified you.`];
  const grade = `your answer is now ${correctPlayers?.includes(playerId) ? 'correct' : 'wrong'}`;
  const cause = correctPlayers ? 'the result has changed' : 'a player was disqualified';
  const prefix = `Question ${question}: ${hasNewGrade ? grade : cause}. `;
  if (winner === null) return [`${prefix}Nobody wins it.`];
  return winner === playerId ? [`${prefix}You win it!`] : [prefix, createUserText(winner), ' wins it.'];
}

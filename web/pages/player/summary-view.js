import { createElement, createUserText, getElement } from '../shared/dom.js';
import { formatCount, formatNumber, parsePrompt } from '../shared/format.js';
/** @import { Result } from './result.js' */

const MAX_CORRECT_ANSWER_COUNT = 3;

/**
 * Shows the correct answer, the player's ranks in a show, and how many players picked each of the prompt's choices.
 * @param {Result} result
 * @param {unknown} prompt
 */
export function showSummary(result, prompt) {
  const { show, reveal, ranked_count: rankedCount } = result;
  const correctChoices = reveal?.correct_choices ?? [];
  const counts = rankedCount > 0 ? (reveal ?? show)?.choice_counts : undefined;
  // Any other choice is text that a player typed, which must not reach every screen.
  const rows = parsePrompt(prompt).choices.flatMap((choice) => {
    const count =
      counts?.find((listed) => listed.choice === choice)?.count ??
      (counts && reveal?.other_count === 0 ? 0 : undefined);
    return count === undefined ? [] : [createChoiceRow(choice, count, rankedCount, correctChoices.includes(choice))];
  });
  const summary = getElement('summary');
  summary.replaceChildren(
    ...(correctChoices.length > 0 ? [createCorrectAnswer(correctChoices)] : []),
    ...(show && rankedCount > 0 ? [createShowRanks(result, show)] : []),
    ...rows,
  );
  summary.hidden = summary.childElementCount === 0;
}

/** @param {string[]} correctChoices */
function createCorrectAnswer(correctChoices) {
  const answers = correctChoices
    .slice(0, MAX_CORRECT_ANSWER_COUNT)
    .flatMap((choice, index) => [index > 0 ? ' / ' : '', createUserText(choice)]);
  const value = createElement('strong', { 'data-severity': 'success' }, ...answers);
  return createElement('p', { id: 'correct-answer' }, 'Correct answer: ', value);
}

/**
 * @param {Result} result
 * @param {NonNullable<Result['show']>} show
 */
function createShowRanks({ you, ranked_count: rankedCount }, show) {
  const lines = [
    you.rank ? `Rank ${formatNumber(you.rank)} of ${formatNumber(rankedCount)}` : formatCount(rankedCount, 'answer'),
  ];
  if (you.room_rank && show.room_ranked_count) {
    lines.push(`${formatNumber(you.room_rank)} of ${formatNumber(show.room_ranked_count)} in your room`);
  }
  if (show.correct_count !== undefined) lines.push(`${formatNumber(show.correct_count)} correct`);
  return createElement('p', { id: 'show-ranks' }, ...lines.map((line) => createElement('span', {}, line)));
}

/**
 * @param {string} choice
 * @param {number} count
 * @param {number} rankedCount
 * @param {boolean} isCorrect
 */
function createChoiceRow(choice, count, rankedCount, isCorrect) {
  const row = createElement(
    'p',
    { class: 'choice-count', 'data-severity': isCorrect ? 'success' : '' },
    createUserText(choice),
    createElement('span', { class: 'number' }, formatNumber(count)),
  );
  row.style.setProperty('--share', `${(100 * count) / rankedCount}%`);
  return row;
}

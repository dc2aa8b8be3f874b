import { createBadge, createElement, createUserText, getElement } from '../shared/dom.js';
import { formatDuration, formatNumber } from '../shared/format.js';
import { showSummary } from './summary-view.js';
/** @import { TopEntry } from '../../sdk/index.js' */
/** @import { Result } from './result.js' */

export function hideRanking() {
  getElement('winner').hidden = true;
  getElement('summary').hidden = true;
  getElement('ranking').hidden = true;
}

/**
 * Shows the winner, and the top entries followed by the winner's and the player's own if those rank lower.
 * @param {Result} result
 * @param {string} playerId
 * @param {unknown} prompt
 */
export function showRanking(result, playerId, prompt) {
  if (result.voided) return hideRanking();
  showSummary(result, prompt);
  const { top, you, winner_entry: winnerEntry } = result;
  getElement('winner').hidden = !winnerEntry;
  if (winnerEntry) getElement('winner').replaceChildren(...createWinnerContent(winnerEntry));

  const entriesByRank = new Map(top.map((entry) => [entry.rank, entry]));
  if (winnerEntry) entriesByRank.set(winnerEntry.rank, winnerEntry);
  const { rank, reaction_us = 0, correct } = you;
  if (rank) entriesByRank.set(rank, { rank, player_id: playerId, reaction_us, correct });
  const entries = [...entriesByRank.values()].sort((left, right) => left.rank - right.rank);
  getElement('ranking').replaceChildren(...entries.map((entry) => createRow(entry, result, playerId)));
  const total =
    result.ranked_count > entries.length ? ` · ${entries.length} OF ${formatNumber(result.ranked_count)}` : '';
  getElement('ranking').dataset.heading = `FASTEST ANSWERS${total}`;
  getElement('ranking').hidden = entries.length === 0;
}

/**
 * Creates an item of an `ol.entries` element.
 * @param {number} rank
 * @param {(Node | string)[]} name
 * @param {string} value
 */
export function createEntryRow(rank, name, value) {
  return createElement(
    'li',
    {},
    createElement('span', { class: 'number rank' }, formatNumber(rank)),
    createElement('span', { class: 'name' }, ...name),
    createElement('span', { class: 'number' }, value),
  );
}

/** @param {TopEntry} entry */
function createWinnerContent({ player_id, reaction_us, choice }) {
  return [
    createElement('p', { class: 'overline' }, 'Winner'),
    createElement('h2', {}, createUserText(player_id)),
    createElement('p', {}, formatDuration(reaction_us), ...(choice ? [' · ', createUserText(choice)] : [])),
  ];
}

/**
 * @param {TopEntry} entry
 * @param {Result} result
 * @param {string} playerId
 */
function createRow(entry, result, playerId) {
  const name = [createUserText(entry.player_id), ' ', createEntryBadge(entry, result)];
  const row = createEntryRow(entry.rank, name, formatDuration(entry.reaction_us));
  row.classList.toggle('own', entry.player_id === playerId);
  row.classList.toggle('winner', entry.player_id === result.winner);
  return row;
}

/**
 * @param {TopEntry} entry
 * @param {Result} result
 */
function createEntryBadge({ player_id, correct }, { winner, disqualified }) {
  if (disqualified.includes(player_id)) return createBadge('disqualified', 'failure');
  if (correct === false) return createBadge('wrong', 'failure');
  return player_id === winner ? createBadge('winner', 'warning') : '';
}

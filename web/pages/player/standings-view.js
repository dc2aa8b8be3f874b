import { createElement, createUserText, getElement } from '../shared/dom.js';
import { formatCount, formatNumber } from '../shared/format.js';
import { describeLead } from '../shared/standings-text.js';
import { createEntryRow } from './ranking-view.js';
/** @import { Standings } from '../../sdk/index.js' */

/**
 * Shows the top entries and the player's own.
 * @param {Standings | undefined} standings `undefined` hides them.
 * @param {string} playerId
 * @param {boolean} isFinal
 */
export function showStandings(standings, playerId, isFinal) {
  const card = getElement('standings');
  card.hidden = !standings?.top.length;
  if (!standings) return;
  const { question, top, you, player_count: playerCount } = standings;
  const entries =
    you && !top.some((entry) => entry.player_id === playerId) ? [...top, { ...you, player_id: playerId }] : top;
  const rows = entries.map(({ rank, player_id, points }) => {
    const row = createEntryRow(rank, [createUserText(player_id)], formatCount(points, 'point'));
    row.classList.toggle('own', player_id === playerId);
    row.classList.toggle('winner', rank === 1 && points > 0);
    return row;
  });
  const { leaderId, text } = describeLead(top, isFinal);
  const extent = entries.length < playerCount ? ` · ${entries.length} of ${formatNumber(playerCount)}` : '';
  const heading = isFinal
    ? createElement('h2', {}, createUserText(leaderId), text)
    : createElement(
        'p',
        { class: 'overline' },
        `${standings.show_id ? 'Show standings' : 'Standings'} after question ${formatNumber(question)}${extent}`,
      );
  card.replaceChildren(heading, createElement('ol', { class: 'entries' }, ...rows));
}

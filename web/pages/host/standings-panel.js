import { addAction } from '../console/actions.js';
import { createBadge, createElement, createUserText, getElement, updateChildren } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
import { describeLead } from '../shared/standings-text.js';
import { createAnswerRows } from './answer-export.js';
import { downloadCsv, formatCsv } from './csv-files.js';
/** @import { PlayerState, Standing, StandingsPage } from '../../host-client/index.js' */
/** @import { RoomContext } from './room-view.js' */

/** The service's standings, and the downloads of the results. */
export class StandingsPanel {
  #panel = getElement('standings-panel');
  #lead = getElement('lead');
  #list = getElement('standings');

  /** @param {RoomContext} context */
  constructor({ client, roomId }) {
    addAction(getElement('download-standings'), async () =>
      downloadCsv('standings.csv', await client.getStandingsCsv(roomId)),
    );
    addAction(getElement('download-answers'), async () =>
      downloadCsv('answers.csv', formatCsv(await createAnswerRows(client, roomId))),
    );
  }

  /**
   * @param {StandingsPage | undefined} page The first page.
   * @param {PlayerState[]} players
   * @param {boolean} isFinal
   */
  showStandings(page, players, isFinal) {
    this.#panel.hidden = !page?.question;
    if (!page) return;
    const blockedIds = players.filter(({ presence }) => presence === 'banned').map((player) => player.player_id);
    const { leaderId, text } = describeLead(page.standings, isFinal);
    updateChildren(this.#lead, [createElement('p', {}, createUserText(leaderId), text)]);
    const rows = page.standings.map((entry) => createRow(entry, blockedIds.includes(entry.player_id)));
    const otherCount = page.player_count - rows.length;
    if (otherCount > 0) rows.push(createElement('li', { class: 'muted' }, `The download has ${otherCount} more.`));
    updateChildren(this.#list, rows);
  }
}

/**
 * @param {Standing} entry
 * @param {boolean} isBlocked
 */
function createRow({ player_id, rank, points, win_count, correct_count }, isBlocked) {
  return createElement(
    'li',
    { class: rank === 1 && points > 0 ? 'standing winner' : 'standing' },
    createElement('span', { class: 'number muted' }, `${rank}.`),
    createElement(
      'span',
      { class: 'answer-description' },
      createUserText(player_id),
      isBlocked ? createBadge('blocked', 'failure') : '',
      createElement('small', {}, `${correct_count} correct, ${formatCount(win_count, 'win')}`),
    ),
    createElement('span', { class: 'number' }, formatCount(points, 'point')),
  );
}

import { createBadge, createElement, createUserText, getElement, updateChildren } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
import { computeStandings, describeLead } from './standings.js';
/** @import { PlayerState, QuestionState } from '../../host-client/index.js' */
/** @import { Standing } from './standings.js' */

/** Each player's number of wins. */
export class StandingsPanel {
  #panel = getElement('standings-panel');
  #lead = getElement('lead');
  #list = getElement('standings');

  /**
   * @param {QuestionState[]} states All questions of the room.
   * @param {PlayerState[]} players
   * @param {boolean} isFinal
   */
  showStandings(states, players, isFinal) {
    const joinedIds = players.filter(({ presence }) => presence !== 'invited').map((player) => player.player_id);
    const blockedIds = players.filter(({ presence }) => presence === 'banned').map((player) => player.player_id);
    const standings = computeStandings(states, joinedIds);
    const { leaderId, text } = describeLead(standings, isFinal);
    updateChildren(this.#lead, [createElement('p', {}, createUserText(leaderId), text)]);
    updateChildren(
      this.#list,
      standings.map((standing) => createRow(standing, blockedIds.includes(standing.playerId))),
    );
    this.#panel.hidden = !states.some((state) => state.outcome);
  }
}

/**
 * @param {Standing} standing
 * @param {boolean} isBlocked
 */
function createRow({ playerId, rank, winCount, doubtfulCount }, isBlocked) {
  return createElement(
    'li',
    { class: rank === 1 && winCount > 0 ? 'winner' : '' },
    createElement('span', { class: 'number muted' }, `${rank}.`),
    createElement(
      'span',
      { class: 'answer-description' },
      createUserText(playerId),
      isBlocked ? createBadge('blocked', 'failure') : '',
      doubtfulCount > 0 ? createBadge(`${doubtfulCount} to review`, 'warning') : '',
    ),
    createElement('span', { class: 'number' }, formatCount(winCount, 'win')),
  );
}

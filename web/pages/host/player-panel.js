import { HostApiError } from '../../host-client/errors.js';
import { addAction, createActionButton } from '../console/actions.js';
import { isLoopbackUrl } from '../console/cluster-connection.js';
import { createBadge, createElement, createUserText, getElement, updateChildren } from '../shared/dom.js';
import { showDialog } from './dialog.js';
import { InviteForm } from './invite-form.js';
import { createLinkElement } from './join-links.js';
import { readListStart } from './paging.js';
/** @import { PlayerState, Room } from '../../host-client/index.js' */
/** @import { Severity } from '../shared/dom.js' */
/** @import { JoinLink, JoinLinks } from './join-links.js' */
/** @import { RoomContext } from './room-view.js' */

const PAGE_SIZE = 200;
/** Each costs two requests. Other players' codes are shown on demand. */
const MAX_QR_CODE_COUNT = 24;

/** @type {Record<PlayerState['presence'], [label: string, severity?: Severity]>} */
const PRESENCE_BADGES = {
  invited: ['not joined'],
  present: ['joined', 'success'],
  away: ['disconnected', 'warning'],
  left: ['left'],
  banned: ['blocked', 'failure'],
};

/** A room's players. Whoever has not joined yet is shown with a QR code. */
export class PlayerPanel {
  #context;
  #joinLinks;
  #invitationList = getElement('invitations');
  #playerList = getElement('players');
  #moreButton = getElement('more-players');
  #maxPlayerCount = PAGE_SIZE;
  /** @type {PlayerState[]} */
  #players = [];
  #canIssueLinks = true;
  /** @type {Set<string>} The players of `#invitationList`, in its order. */
  #cardIds = new Set();

  /**
   * @param {RoomContext} context
   * @param {JoinLinks} joinLinks
   */
  constructor(context, joinLinks) {
    this.#context = context;
    this.#joinLinks = joinLinks;
    getElement('loopback-note').hidden = !isLoopbackUrl(location.href);
    new InviteForm(context);
    // The first click of a double click can put another button, even another player's, under the pointer.
    for (const list of [this.#invitationList, this.#playerList]) {
      list.addEventListener('click', (event) => event.detail > 1 && event.stopPropagation(), { capture: true });
    }
    addAction(this.#moreButton, () => {
      this.#maxPlayerCount *= 2;
      return context.refreshView();
    });
  }

  /** Returns the listed players, by name. */
  async readPlayers() {
    const { client, roomId } = this.#context;
    const { items, hasMore } = await readListStart(
      (options) => client.listPlayers(roomId, options),
      this.#maxPlayerCount,
    );
    this.#players = items.sort((left, right) => left.player_id.localeCompare(right.player_id, 'en', { numeric: true }));
    this.#moreButton.hidden = !hasMore;
    return this.#players;
  }

  /** @param {Room} room */
  async showPlayers(room) {
    const invitedIds = this.#players
      .filter((player) => player.presence === 'invited' && !room.closed && this.#canIssueLinks)
      .slice(0, MAX_QR_CODE_COUNT)
      .map((player) => player.player_id);
    const missingIds = invitedIds.filter((playerId) => !this.#joinLinks.findPlayerLink(playerId));
    try {
      await Promise.all(missingIds.map((playerId) => this.#joinLinks.issuePlayerLink(playerId)));
    } catch (error) {
      if (!(error instanceof HostApiError && ['read_only_key', 'missing_scope', 'room_read_only'].includes(error.code)))
        throw error;
      this.#canIssueLinks = false;
    }
    this.#showLists(this.#canIssueLinks ? invitedIds : []);
  }

  /**
   * A card keeps its position after its player has joined, so that no code moves while somebody scans it.
   * @param {string[]} invitedIds
   */
  #showLists(invitedIds) {
    const playersById = new Map(this.#players.map((player) => [player.player_id, player]));
    if (!invitedIds.some((playerId) => this.#cardIds.has(playerId))) this.#cardIds.clear();
    for (const playerId of invitedIds) this.#cardIds.add(playerId);
    const cards = [...this.#cardIds].flatMap((playerId) => {
      const player = playersById.get(playerId);
      const link = invitedIds.includes(playerId) ? this.#joinLinks.findPlayerLink(playerId) : undefined;
      return player ? [this.#createPlayerItem(player, link)] : [];
    });
    const others = this.#players.filter((player) => !this.#cardIds.has(player.player_id));
    updateChildren(this.#invitationList, cards);
    updateChildren(
      this.#playerList,
      others.map((player) => this.#createPlayerItem(player, undefined)),
    );
  }

  /**
   * @param {PlayerState} player
   * @param {JoinLink | undefined} link
   */
  #createPlayerItem({ player_id: playerId, presence, disconnected }, link) {
    const { client, roomId, refreshView } = this.#context;
    const createButton = (/** @type {string} */ label, /** @type {() => Promise<unknown>} */ action) =>
      createActionButton(label, { class: 'text-button write-control', 'aria-label': `${label}: ${playerId}` }, () =>
        action().then(refreshView),
      );
    const buttons =
      presence === 'banned'
        ? [createButton('Unblock', () => client.unbanPlayer(roomId, playerId))]
        : [
            link ? '' : createButton('Show link', () => this.#showLink(playerId)),
            createButton('Remove', () => this.#removePlayer(playerId)),
          ];
    const [label, severity] = PRESENCE_BADGES[disconnected ? 'away' : presence] ?? [presence];
    return createElement(
      'li',
      {},
      createElement('strong', {}, createUserText(playerId)),
      link ? createLinkElement(link, playerId) : '',
      createElement('div', { class: 'player-state' }, createBadge(label, severity), ...buttons),
    );
  }

  /** @param {string} playerId */
  async #showLink(playerId) {
    const link = await this.#joinLinks.issuePlayerLink(playerId);
    await showDialog(playerId, [
      'Whoever opens this link takes this player’s seat.',
      createLinkElement(link, playerId),
    ]);
  }

  /** @param {string} playerId */
  #removePlayer(playerId) {
    const { client, roomId } = this.#context;
    const checkbox = createElement('input', { type: 'checkbox', checked: '' });
    const option = createElement(
      'label',
      { class: 'option' },
      checkbox,
      'Block their link, so that they cannot join again',
    );
    return showDialog(
      `Remove ${playerId}?`,
      ['They are disconnected at once. Their answers so far still count.', option],
      {
        label: 'Remove',
        action: () =>
          checkbox.checked
            ? client.banPlayer(roomId, playerId, 'Removed on the host page')
            : client.removePlayer(roomId, playerId),
      },
    );
  }
}

import { HostApiError } from '../../host-client/errors.js';
import { addAction, createActionButton } from '../console/actions.js';
import { isLoopbackUrl } from '../console/cluster-connection.js';
import { describeError, isOutcomeUnknown } from '../console/error-text.js';
import { createBadge, createElement, createUserText, getElement, setText, updateChildren } from '../shared/dom.js';
import { showDialog } from './dialog.js';
import { createLinkElement } from './join-links.js';
import { readListStart } from './paging.js';
import { parsePlayerName } from './text-input.js';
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
  #nameInput = /** @type {HTMLInputElement} */ (getElement('player-name'));
  #inviteAlert = getElement('invite-error');
  #invitationList = getElement('invitations');
  #playerList = getElement('players');
  #moreButton = getElement('more-players');
  #maxPlayerCount = PAGE_SIZE;
  /** @type {PlayerState[]} */
  #players = [];
  #canIssueLinks = true;
  /** Invitations run in order, so that each duplicate check sees the previous name. */
  #lastInvitation = Promise.resolve();

  /**
   * @param {RoomContext} context
   * @param {JoinLinks} joinLinks
   */
  constructor(context, joinLinks) {
    this.#context = context;
    this.#joinLinks = joinLinks;
    getElement('loopback-note').hidden = !isLoopbackUrl(location.href);
    addAction(getElement('invite-form'), () => this.#queueInvitation());
    addAction(this.#moreButton, () => {
      this.#maxPlayerCount *= 2;
      return context.refreshView();
    });
  }

  /** Returns the listed players, by name. */
  async readPlayers() {
    const { items, hasMore } = await this.#listPlayers(this.#maxPlayerCount);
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
    this.#showLists(invitedIds);
    const missingIds = invitedIds.filter((playerId) => !this.#joinLinks.findPlayerLink(playerId));
    if (missingIds.length === 0) return;
    try {
      await Promise.all(missingIds.map((playerId) => this.#joinLinks.issuePlayerLink(playerId)));
    } catch (error) {
      if (!(error instanceof HostApiError && ['read_only_key', 'room_read_only'].includes(error.code))) throw error;
      this.#canIssueLinks = false;
    }
    this.#showLists(invitedIds);
  }

  /** @param {string[]} invitedIds */
  #showLists(invitedIds) {
    const [invitations, others] = /** @type {Element[][]} */ ([[], []]);
    for (const player of this.#players) {
      const link = invitedIds.includes(player.player_id) ? this.#joinLinks.findPlayerLink(player.player_id) : undefined;
      (link ? invitations : others).push(this.#createPlayerItem(player, link));
    }
    updateChildren(this.#invitationList, invitations);
    updateChildren(this.#playerList, others);
  }

  /**
   * @param {PlayerState} player
   * @param {JoinLink | undefined} link
   */
  #createPlayerItem({ player_id: playerId, presence }, link) {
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
    const [label, severity] = PRESENCE_BADGES[presence] ?? [presence];
    return createElement(
      'li',
      {},
      createElement('strong', {}, createUserText(playerId)),
      link ? createLinkElement(link, playerId) : '',
      createElement('div', { class: 'player-state' }, createBadge(label, severity), ...buttons),
    );
  }

  /** Clears the field at once, so that the host can type the next name while the requests run. */
  #queueInvitation() {
    const name = parsePlayerName(
      this.#nameInput.value,
      this.#players.map((player) => player.player_id),
    );
    this.#nameInput.value = '';
    this.#nameInput.focus();
    this.#lastInvitation = this.#lastInvitation.then(() => this.#invitePlayer(name));
  }

  /**
   * Never rejects.
   * @param {string} name
   */
  async #invitePlayer(name) {
    try {
      // The displayed list can be partial, or older than another host's invitation.
      const { items } = await this.#listPlayers(Infinity);
      await this.#joinLinks.issuePlayerLink(
        parsePlayerName(
          name,
          items.map((player) => player.player_id),
        ),
      );
      this.#context.refreshView();
    } catch (error) {
      const result = isOutcomeUnknown(error) ? 'is invited only if listed below' : 'was not invited';
      setText(this.#inviteAlert, `${this.#inviteAlert.textContent}“${name}” ${result}. ${describeError(error)}\n`);
    }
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

  /** @param {number} maxPlayerCount */
  #listPlayers(maxPlayerCount) {
    return readListStart((options) => this.#context.client.listPlayers(this.#context.roomId, options), maxPlayerCount);
  }
}

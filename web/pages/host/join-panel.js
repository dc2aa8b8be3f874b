import { addAction } from '../console/actions.js';
import { getElement, setText, updateChildren } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
import { showDialog } from './dialog.js';
import { createLinkElement } from './join-links.js';
import { updateMessage, writeMessage } from './message-form.js';
/** @import { JoinCode } from '../../host-client/index.js' */
/** @import { JoinDetails } from '../shared/format.js' */
/** @import { JoinLinks } from './join-links.js' */
/** @import { RoomContext } from './room-view.js' */

/** The room's one code, with which players choose their own names. */
export class JoinPanel {
  #context;
  #joinLinks;
  #panel = getElement('join-panel');
  #offer = getElement('join-offer');
  #details = getElement('join-code');
  #link = getElement('join-link');
  #address = getElement('join-address');
  #codeText = getElement('join-code-text');
  #count = getElement('join-count');
  #projectButton = getElement('project-join-code');
  #lockButton = getElement('lock-join-code');
  /** @type {{joinCode: JoinCode, join: JoinDetails, isProjected: boolean} | undefined} */
  #displayed;
  /** The address that this page offered in its last refresh. */
  #ownAddress = '';

  /**
   * @param {RoomContext} context
   * @param {JoinLinks} joinLinks
   */
  constructor(context, joinLinks) {
    this.#context = context;
    this.#joinLinks = joinLinks;
    const { client, roomId, refreshView } = context;
    addAction(getElement('create-join-code'), () => client.setJoinCode(roomId).then(refreshView));
    addAction(this.#projectButton, () =>
      updateMessage(context, { join: this.#displayed?.isProjected ? undefined : this.#displayed?.join }),
    );
    addAction(this.#lockButton, () => this.#displayed && this.#toggleLock(this.#displayed.joinCode));
    addAction(getElement('delete-join-code'), () => this.#deleteCode());
  }

  /**
   * @param {JoinCode | null | undefined} joinCode `null` if the room has none, `undefined` if this key cannot read it.
   * @param {JoinDetails | undefined} projectedJoin That of the room's message.
   */
  async showCode(joinCode, projectedJoin) {
    if (joinCode) {
      const link = await this.#joinLinks.getCodeLink(joinCode.code);
      const code = joinCode.code.replaceAll(/.{3}(?=.)/g, '$& ');
      const join = { address: link.url.split('#')[0], code, qr_rows: link.qrRows };
      const isProjected = projectedJoin?.code === code;
      this.#displayed = { joinCode, join, isProjected };
      if (isProjected) await this.#moveProjection(projectedJoin.address, join);
      this.#ownAddress = join.address;
      updateChildren(this.#link, [createLinkElement(link, 'the room')]);
      setText(this.#address, join.address);
      setText(this.#codeText, code);
      const count = `${joinCode.joined_count} of at most ${formatCount(joinCode.max_players, 'player')} joined with it.`;
      setText(this.#count, joinCode.locked ? `${count} It is locked: only they can return.` : count);
      setText(this.#projectButton, `${isProjected ? 'Hide from' : 'Show on'} the spectator screen`);
      setText(this.#lockButton, joinCode.locked ? 'Unlock' : 'Lock');
    }
    this.#panel.hidden = joinCode === undefined;
    this.#offer.hidden = joinCode !== null;
    this.#details.hidden = !joinCode;
  }

  /**
   * Follows this page's failover. Any other address stays, because a tab on another node may have projected it.
   * @param {string} projectedAddress
   * @param {JoinDetails} join
   */
  async #moveProjection(projectedAddress, join) {
    if (projectedAddress === this.#ownAddress && projectedAddress !== join.address) {
      await writeMessage(this.#context, { join });
    }
  }

  /** @param {JoinCode} joinCode */
  async #toggleLock({ locked, max_players, name_suffix }) {
    const { client, roomId, refreshView } = this.#context;
    await client.setJoinCode(roomId, { locked: !locked, max_players, name_suffix });
    await (!locked && this.#displayed?.isProjected ? updateMessage(this.#context, { join: undefined }) : refreshView());
  }

  #deleteCode() {
    const { client, roomId, refreshView } = this.#context;
    return showDialog(
      'Delete the join code?',
      ['Players who have joined stay. You can then create a different code.'],
      {
        label: 'Delete',
        action: async () => {
          if (this.#displayed?.isProjected) await updateMessage(this.#context, { join: undefined });
          await client.deleteJoinCode(roomId);
          await refreshView();
        },
      },
    );
  }
}

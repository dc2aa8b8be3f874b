import { addAction } from '../console/actions.js';
import { describeError, isOutcomeUnknown } from '../console/error-text.js';
import { createElement, createUserText, getElement } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
import { showDialog } from './dialog.js';
import { readListStart } from './paging.js';
import { parsePlayerNames, splitLines } from './text-input.js';
/** @import { RoomContext } from './room-view.js' */

const MAX_NAME_COUNT = 1000;
const MAX_QUOTED_LENGTH = 80;
/** They separate names on one line, but can also be part of a name. */
const SEPARATOR = /[\t,;]/;

/** Adds typed or pasted names to a room. A refused name is listed below the field until the host dismisses it. */
export class InviteForm {
  #context;
  #form = /** @type {HTMLFormElement} */ (getElement('invite-form'));
  #input = /** @type {HTMLTextAreaElement} */ (getElement('player-name'));
  #refusals = getElement('invite-refusals');
  /** Invitations run in order, so that each duplicate check sees the previous names. */
  #lastInvitation = Promise.resolve();

  /** @param {RoomContext} context */
  constructor(context) {
    this.#context = context;
    addAction(this.#form, () => this.#queueInvitations());
    this.#input.addEventListener('keydown', (event) => {
      if (event.key !== 'Enter' || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.#form.requestSubmit();
    });
  }

  /** Clears the field at once, so that the host can type the next name while the requests run. */
  async #queueInvitations() {
    const lines = splitLines(this.#input.value);
    const inputs = lines.length === 1 && SEPARATOR.test(lines[0]) ? await confirmSplit(lines[0]) : lines;
    if (!inputs) return;
    if (inputs.length > MAX_NAME_COUNT) {
      throw new RangeError(`The list has ${inputs.length} names. Invite at most ${MAX_NAME_COUNT} at a time.`);
    }
    this.#input.value = '';
    this.#input.focus();
    if (inputs.length === 0) throw new RangeError('The name cannot be blank.');
    this.#lastInvitation = this.#lastInvitation.then(() => this.#invitePlayers(inputs));
  }

  /**
   * Never rejects.
   * @param {string[]} inputs
   */
  async #invitePlayers(inputs) {
    const { client, roomId, refreshView } = this.#context;
    let pendingNames = inputs;
    try {
      // The displayed list can be partial, or older than another host's invitation.
      const { items } = await readListStart((options) => client.listPlayers(roomId, options), Infinity);
      const { names, refusals } = parsePlayerNames(
        inputs,
        items.map((player) => player.player_id),
      );
      for (const { input, error } of refusals) this.#addRefusal([input], error);
      pendingNames = names;
      if (names.length > 0) await client.createTokens(roomId, names);
      refreshView();
    } catch (error) {
      this.#addRefusal(pendingNames, error);
    }
  }

  /**
   * @param {string[]} inputs
   * @param {unknown} error
   */
  #addRefusal(inputs, error) {
    const subject =
      inputs.length > 1
        ? [`A list of ${formatCount(inputs.length, 'name')}`]
        : ['“', createUserText([...inputs[0]].slice(0, MAX_QUOTED_LENGTH).join('')), '”'];
    const result = isOutcomeUnknown(error) ? 'is invited only if listed below' : 'was not invited';
    const [editButton, dismissButton] = ['Edit', 'Dismiss'].map((label) =>
      createElement('button', { type: 'button', class: 'text-button' }, label),
    );
    const text = createElement('span', { role: 'alert' }, ...subject, ` ${result}. ${describeError(error)}`);
    const item = createElement('li', {}, text, ' ', editButton, dismissButton);
    dismissButton.addEventListener('click', () => item.remove());
    editButton.addEventListener('click', () => {
      this.#input.value = [...splitLines(this.#input.value), ...inputs].join('\n');
      this.#input.focus();
      item.remove();
    });
    this.#refusals.append(item);
  }
}

/**
 * Asks whether `line` is one name or several.
 * @param {string} line
 * @returns {Promise<string[] | undefined>} `undefined` if the host cancelled.
 */
async function confirmSplit(line) {
  const parts = splitLines(line.split(SEPARATOR).join('\n'));
  if (parts.length < 2) return [line];
  const checkbox = createElement('input', { type: 'checkbox' });
  const content = [
    createElement('ul', { class: 'bullets' }, ...parts.map((part) => createElement('li', {}, createUserText(part)))),
    createElement('label', { class: 'option' }, checkbox, 'No, this is one name'),
  ];
  if (!(await showDialog(`Are these ${parts.length} players?`, content, { label: 'Invite' }))) return undefined;
  return checkbox.checked ? [line] : parts;
}

import { addAction } from '../console/actions.js';
import { getElement, setText } from '../shared/dom.js';
import { parseMessage } from '../shared/format.js';
/** @import { RoomContext } from './room-view.js' */

/** @typedef {ReturnType<typeof parseMessage>} RoomMessage */

/** Sets the text that phones and spectator screens show between questions. */
export class MessageForm {
  #form = /** @type {HTMLFormElement} */ (getElement('message-form'));
  #sentMessage = getElement('sent-message');
  #sentText = getElement('sent-message-text');

  /** @param {RoomContext} context */
  constructor(context) {
    addAction(this.#form, async () => {
      const text = this.#form.text.value;
      await updateMessage(context, { text });
      if (this.#form.text.value === text) this.#form.reset();
    });
    addAction(getElement('clear-message'), () => updateMessage(context, { text: undefined }));
  }

  /** @param {RoomMessage} message */
  showMessage({ text }) {
    this.#sentMessage.hidden = !text;
    setText(this.#sentText, text);
  }
}

/**
 * Like `writeMessage`, followed by a refresh.
 * @param {RoomContext} context
 * @param {RoomMessage} changes
 */
export async function updateMessage(context, changes) {
  await writeMessage(context, changes);
  await context.refreshView();
}

/**
 * Changes a part of the room's message, and keeps the other.
 * @param {RoomContext} context
 * @param {RoomMessage} changes
 */
export async function writeMessage({ client, roomId }, changes) {
  const message = { ...parseMessage((await client.getMessage(roomId)).message), ...changes };
  await client.sendMessage(roomId, message.text || message.join ? message : null);
}

import { addAction } from '../console/actions.js';
import { loadTabValue, saveTabValue } from '../console/tab-state.js';
import { getElement } from '../shared/dom.js';
import { showDialog } from './dialog.js';
import { createQuestionBody, listWarnings } from './question-body.js';
/** @import { Room } from '../../host-client/index.js' */
/** @import { QuestionDraft } from './question-body.js' */
/** @import { RoomContext } from './room-view.js' */

/** The form for a room's next question. Its draft outlives a reload. */
export class QuestionForm {
  #context;
  #draftName;
  #form = /** @type {HTMLFormElement} */ (getElement('question-form'));
  #openButton = /** @type {HTMLButtonElement} */ (getElement('open-question'));
  #defaults = this.#readDraft();
  #lastQuestion = 0;
  #connectedPlayerCount = 0;

  /** @param {RoomContext} context */
  constructor(context) {
    this.#context = context;
    this.#draftName = `draft:${context.roomId}`;
    this.#updateDraft(loadTabValue(this.#draftName) ?? {});
    this.#form.addEventListener('input', () => this.#updateDraft({}));
    const textField = this.#form.text;
    textField.addEventListener('focus', () => textField.value === this.#defaults.text && textField.select());
    addAction(this.#form, () => this.#openQuestion());
  }

  /**
   * @param {Room} room
   * @param {number} connectedPlayerCount
   */
  showRoom(room, connectedPlayerCount) {
    this.#lastQuestion = room.last_question;
    this.#connectedPlayerCount = connectedPlayerCount;
    this.#openButton.disabled = room.question_open;
  }

  async #openQuestion() {
    const draft = this.#readDraft();
    const body = createQuestionBody(draft);
    const question = this.#lastQuestion + 1;
    const warnings = listWarnings(body, this.#connectedPlayerCount);
    if (warnings.length > 0 && !(await showDialog('Open this question?', warnings, { label: 'Open anyway' }))) return;
    const { client, roomId, refreshView } = this.#context;
    this.#openButton.disabled = true;
    await client.openQuestion(roomId, question, body);
    // On a slow link, the host may already be typing the next question.
    const { text, choices } = this.#readDraft();
    if (text === draft.text && choices === draft.choices) this.#updateDraft({ text: this.#defaults.text, choices: '' });
    if (this.#form.text.matches(':focus') && text === draft.text) this.#form.text.select();
    await refreshView();
  }

  #readDraft() {
    return /** @type {QuestionDraft} */ (Object.fromEntries(new FormData(this.#form)));
  }

  /** @param {QuestionDraft} changes */
  #updateDraft(changes) {
    for (const [name, value] of Object.entries(changes)) this.#form[name].value = value;
    saveTabValue(this.#draftName, this.#readDraft());
  }
}

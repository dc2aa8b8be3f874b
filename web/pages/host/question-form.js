import { addAction, showError } from '../console/actions.js';
import { UnconfirmedWriteError, isOutcomeUnknown } from '../console/error-text.js';
import { loadTabValue, saveTabValue } from '../console/tab-state.js';
import { getElement, updateChildren } from '../shared/dom.js';
import { parsePrompt } from '../shared/format.js';
import { createChoiceItem } from './choice-item.js';
import { parseChoices } from './choice-list.js';
import { showDialog } from './dialog.js';
import { MediaForm } from './media-form.js';
import { createQuestionBody, listWarnings } from './question-body.js';
import { QuestionOpener } from './question-opener.js';
/** @import { Room } from '../../host-client/index.js' */
/** @import { QuestionDraft } from './question-body.js' */
/** @import { RoomContext } from './room-view.js' */

/** The form for a room's next question. Its draft outlives a reload. */
export class QuestionForm {
  #context;
  #onOpened;
  #opener;
  #draftName;
  /** Of the tab value with the last question that was compared with the draft. */
  #comparedQuestionName;
  #mediaForm;
  #form = /** @type {HTMLFormElement} */ (getElement('question-form'));
  #openButton = /** @type {HTMLButtonElement} */ (getElement('open-question'));
  #preview = getElement('choice-preview');
  #alert = getElement('question-error');
  #defaults = this.#readDraft();
  #connectedPlayerCount = 0;

  /**
   * @param {RoomContext} context
   * @param {() => void} onOpened Called once a submitted question is displayed, unless the host is typing the next one.
   */
  constructor(context, onOpened) {
    this.#context = context;
    this.#onOpened = onOpened;
    this.#mediaForm = new MediaForm(context, () => showError(undefined, this.#alert));
    this.#opener = new QuestionOpener(context, ({ question, draft, body }) => {
      saveTabValue(this.#comparedQuestionName, question);
      this.#clearDraft(draft);
      this.#mediaForm.clearUsedFile(body.prompt);
    });
    this.#draftName = `draft:${context.roomId}`;
    this.#comparedQuestionName = `compared:${context.roomId}`;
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
  async showRoom(room, connectedPlayerCount) {
    this.#connectedPlayerCount = connectedPlayerCount;
    this.#openButton.disabled = room.question_open;
    await this.#clearAskedDraft(room.last_question);
    await this.#opener.resolveAttempts(room.last_question);
  }

  /**
   * Another tab can have a copy of the draft, as after a failover, and ask it.
   * @param {number} lastQuestion
   */
  async #clearAskedDraft(lastQuestion) {
    const { client, roomId } = this.#context;
    const loadComparedQuestion = () => loadTabValue(this.#comparedQuestionName) ?? lastQuestion;
    const after = loadComparedQuestion();
    if (after < lastQuestion) {
      for await (const { question, body } of client.listQuestions(roomId, { after: after || undefined })) {
        if (!body || question > lastQuestion || question <= loadComparedQuestion()) continue;
        const draft = this.#readDraft();
        if (hasPrompt(draft, body.prompt)) this.#clearDraft(draft);
        this.#mediaForm.clearUsedFile(body.prompt);
      }
    }
    saveTabValue(this.#comparedQuestionName, Math.max(lastQuestion, loadComparedQuestion()));
  }

  async #openQuestion() {
    const draft = this.#readDraft();
    const body = createQuestionBody(draft);
    Object.assign(body.prompt, { sealed_media: this.#mediaForm.getReference() });
    const question = this.#opener.nextQuestion;
    const warnings = [...listWarnings(body, this.#connectedPlayerCount), ...(await this.#mediaForm.listWarnings())];
    if (warnings.length > 0 && !(await showDialog('Open this question?', warnings, { label: 'Open anyway' }))) return;
    this.#openButton.disabled = true;
    try {
      await this.#opener.openQuestion({ question, draft, body });
    } catch (cause) {
      if (!isOutcomeUnknown(cause)) throw cause;
      throw new UnconfirmedWriteError(
        `The server did not confirm question ${question}, but it may have opened. If so, this form clears itself. Trying again cannot ask it twice.`,
        { cause },
      );
    }
    await this.#context.refreshView();
    const { text, choices } = this.#readDraft();
    if (text === this.#defaults.text && choices === '') this.#onOpened();
  }

  /** @param {QuestionDraft} draft The draft of a question that has opened. */
  #clearDraft(draft) {
    showError(undefined, this.#alert);
    // On a slow link, the host may already be typing the next question.
    const { text, choices } = this.#readDraft();
    if (text === draft.text && choices === draft.choices) this.#updateDraft({ text: this.#defaults.text, choices: '' });
    if (this.#form.text.matches(':focus') && text === draft.text) this.#form.text.select();
  }

  #readDraft() {
    return /** @type {QuestionDraft} */ (Object.fromEntries(new FormData(this.#form)));
  }

  /** @param {QuestionDraft} changes */
  #updateDraft(changes) {
    for (const [name, value] of Object.entries(changes)) this.#form[name].value = value;
    saveTabValue(this.#draftName, this.#readDraft());
    this.#showPreview();
  }

  #showPreview() {
    try {
      updateChildren(this.#preview, parseChoices(this.#form.choices.value).map(createChoiceItem));
    } catch (error) {
      // A line can be invalid while it is being typed. The submission reports one that still is.
      if (!(error instanceof RangeError)) throw error;
    }
  }
}

/**
 * @param {QuestionDraft} draft
 * @param {unknown} prompt
 */
function hasPrompt(draft, prompt) {
  try {
    return JSON.stringify(parsePrompt(createQuestionBody(draft).prompt)) === JSON.stringify(parsePrompt(prompt));
  } catch (error) {
    if (error instanceof RangeError) return false;
    throw error;
  }
}

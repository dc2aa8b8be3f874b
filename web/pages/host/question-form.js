import { addAction, showError } from '../console/actions.js';
import { UnconfirmedWriteError, isOutcomeUnknown } from '../console/error-text.js';
import { loadTabValue, saveTabValue } from '../console/tab-state.js';
import { getElement, setText } from '../shared/dom.js';
import { parsePrompt } from '../shared/format.js';
import { ChoiceFields } from './choice-fields.js';
import { showDialog } from './dialog.js';
import { DraftList } from './draft-list.js';
import { DraftPanel } from './draft-panel.js';
import { MediaForm } from './media-form.js';
import { createQuestionBody, listWarnings } from './question-body.js';
import { DEFAULT_DRAFT, hasSameContent, TYPED_WINDOW_S } from './question-draft.js';
import { QuestionOpener } from './question-opener.js';
/** @import { Room } from '../../host-client/index.js' */
/** @import { QuestionDraft } from './question-draft.js' */
/** @import { RoomContext } from './room-view.js' */

/** Edits and opens the selected question of a room's list. An opened question leaves the list. */
export class QuestionForm {
  #context;
  #onOpened;
  #opener;
  /** Of the tab value with the last question that was compared with the drafts. */
  #comparedQuestionName;
  #mediaForm;
  #draftList;
  #draftPanel;
  #choiceFields = new ChoiceFields();
  #form = /** @type {HTMLFormElement} */ (getElement('question-form'));
  #position = getElement('draft-position');
  #openButton = /** @type {HTMLButtonElement} */ (getElement('open-question'));
  #alert = getElement('question-error');
  /** @type {QuestionDraft | undefined} The draft that the fields hold. */
  #displayedDraft;
  #inputCount = 0;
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
      showError(undefined, this.#alert);
      // A refresh that overtook the reply has removed the draft, and an equal one is another question.
      if (question <= loadTabValue(this.#comparedQuestionName)) return;
      saveTabValue(this.#comparedQuestionName, question);
      // On a slow link, the host may already have typed the next question over it.
      this.#draftList.removeDraft((other) => hasSameContent(other, draft));
      this.#mediaForm.clearUsedFile(body.prompt);
    });
    this.#comparedQuestionName = `compared:${context.roomId}`;
    this.#draftList = new DraftList(context.roomId, () => this.#showDrafts());
    this.#draftPanel = new DraftPanel(this.#draftList);
    this.#showDrafts();
    this.#form.addEventListener('input', () => this.#saveFields());
    this.#form.text.addEventListener('focus', () => this.#selectDefaultText());
    addAction(this.#form, () => this.#openQuestion());
    addAction(getElement('add-draft'), () => {
      this.#draftList.addBlankDraft();
      this.#form.text.focus();
    });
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
        saveTabValue(this.#comparedQuestionName, question);
        // The drafts of a picture round can differ only in their answers.
        const matches = this.#draftList.drafts.filter((draft) => hasPrompt(draft, body.prompt));
        const exactMatches = matches.filter(
          (draft) => JSON.stringify(createQuestionBody(draft).correct_choices) === JSON.stringify(body.correct_choices),
        );
        this.#draftList.removeDraft((draft) => (exactMatches.length > 0 ? exactMatches : matches).includes(draft));
        this.#mediaForm.clearUsedFile(body.prompt);
      }
    }
    saveTabValue(this.#comparedQuestionName, Math.max(lastQuestion, loadComparedQuestion()));
  }

  async #openQuestion() {
    const draft = this.#draftList.getSelectedDraft();
    const inputCount = this.#inputCount;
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
        `The server did not confirm question ${question}, but it may have opened. If so, it leaves this form. Trying again cannot ask it twice.`,
        { cause },
      );
    }
    await this.#context.refreshView();
    if (this.#inputCount === inputCount) this.#onOpened();
  }

  #saveFields() {
    this.#inputCount++;
    const { kind, window_s } = this.#form;
    const getDefaultWindow = (/** @type {unknown} */ value) =>
      value === 'choices' ? DEFAULT_DRAFT.window_s : TYPED_WINDOW_S;
    const previousKind = this.#displayedDraft?.kind;
    if (kind.value !== previousKind && window_s.value === getDefaultWindow(previousKind)) {
      window_s.value = getDefaultWindow(kind.value);
    }
    const values = Object.fromEntries(new FormData(this.#form));
    this.#displayedDraft = { ...DEFAULT_DRAFT, ...values, choices: this.#choiceFields.getChoices() };
    this.#draftList.replaceSelectedDraft(this.#displayedDraft);
  }

  #showDrafts() {
    const { drafts, selectedIndex } = this.#draftList;
    const draft = drafts[selectedIndex];
    this.#draftPanel.showDrafts();
    setText(this.#position, drafts.length > 1 ? `${selectedIndex + 1} of ${drafts.length} prepared` : '');
    this.#form.dataset.kind = draft.kind;
    if (draft === this.#displayedDraft) return;
    this.#displayedDraft = draft;
    const { choices, ...values } = draft;
    for (const [name, value] of Object.entries(values)) this.#form[name].value = value;
    this.#choiceFields.setChoices(choices);
    showError(undefined, this.#alert);
    if (this.#form.text.matches(':focus')) this.#selectDefaultText();
  }

  #selectDefaultText() {
    if (this.#form.text.value === DEFAULT_DRAFT.text) this.#form.text.select();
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

import { addAction, createActionButton, showError } from '../console/actions.js';
import { createElement, createUserText, getElement, setText, updateChildren } from '../shared/dom.js';
import { formatCount } from '../shared/format.js';
import { downloadCsv, formatCsv, readCsvTable } from './csv-files.js';
import { showDialog } from './dialog.js';
import { createQuestionRows, findHeaderIndex, parseQuestionRows } from './question-table.js';
/** @import { DraftList } from './draft-list.js' */

/** Shows the list of prepared questions, and imports and saves it. */
export class DraftPanel {
  #draftList;
  #list = getElement('drafts');
  #tools = getElement('draft-tools');
  #upButton = /** @type {HTMLButtonElement} */ (getElement('move-draft-up'));
  #downButton = /** @type {HTMLButtonElement} */ (getElement('move-draft-down'));
  #fileInput = /** @type {HTMLInputElement} */ (getElement('draft-file'));
  #status = getElement('import-status');
  #alert = getElement('import-error');

  /** @param {DraftList} draftList */
  constructor(draftList) {
    this.#draftList = draftList;
    addAction(this.#upButton, () => draftList.moveSelectedDraft(-1));
    addAction(this.#downButton, () => draftList.moveSelectedDraft(1));
    addAction(getElement('remove-draft'), () => draftList.removeDraft(() => true));
    addAction(getElement('clear-drafts'), () => this.#clearDrafts());
    addAction(getElement('import-drafts'), () => this.#fileInput.click());
    addAction(getElement('save-drafts'), () =>
      downloadCsv('questions.csv', formatCsv(createQuestionRows(draftList.drafts))),
    );
    this.#fileInput.addEventListener('change', async () =>
      showError(await this.#importFile().catch((error) => error), this.#alert),
    );
  }

  showDrafts() {
    const { drafts, selectedIndex } = this.#draftList;
    const items = drafts.map(({ text }, index) => {
      const label = createElement(
        'span',
        { class: 'truncated' },
        `${index + 1}. `,
        createUserText(text || '(No text)'),
      );
      const attributes = { 'aria-current': `${index === selectedIndex}` };
      return createElement(
        'li',
        {},
        createActionButton(label, attributes, () => this.#draftList.selectDraft(index)),
      );
    });
    updateChildren(this.#list, items);
    this.#list.hidden = this.#tools.hidden = drafts.length < 2;
    this.#upButton.disabled = selectedIndex === 0;
    this.#downButton.disabled = selectedIndex === drafts.length - 1;
    setText(this.#status);
  }

  async #importFile() {
    const file = this.#fileInput.files?.[0];
    this.#fileInput.value = ''; // The same file may be chosen again after a correction.
    if (!file) return;
    setText(this.#status);
    const { drafts, ignoredColumns } = parseQuestionRows(await readCsvTable(file, findHeaderIndex));
    this.#draftList.importDrafts(drafts);
    const note = ignoredColumns.length > 0 ? ` Ignored columns: ${ignoredColumns.join(', ')}.` : '';
    setText(this.#status, `Imported ${formatCount(drafts.length, 'question')}.${note}`);
  }

  async #clearDrafts() {
    const title = `Remove ${formatCount(this.#draftList.drafts.length, 'prepared question')}?`;
    if (await showDialog(title, ['You cannot undo this.'], { label: 'Remove all' })) this.#draftList.clearDrafts();
  }
}

import { createElement, getElement } from '../shared/dom.js';
import { splitLines } from './text-input.js';
/** @import { Choice } from './question-draft.js' */

const MIN_ROW_COUNT = 2;

/** A text field and a checkbox for each choice, followed by an empty row for the next one. */
export class ChoiceFields {
  #list = getElement('choice-fields');
  /** @type {{input: HTMLInputElement, checkbox: HTMLInputElement}[]} */
  #rows = [];

  constructor() {
    this.#list.addEventListener('input', () => this.#addEmptyRows());
  }

  /** @returns {Choice[]} Without the empty rows at the end. */
  getChoices() {
    const choices = this.#rows.map(({ input, checkbox }) => ({ text: input.value, isCorrect: checkbox.checked }));
    return choices.slice(0, choices.findLastIndex(({ text, isCorrect }) => text !== '' || isCorrect) + 1);
  }

  /** @param {Choice[]} choices */
  setChoices(choices) {
    this.#rows = [];
    this.#list.replaceChildren();
    for (const choice of choices) this.#addRow(choice);
    this.#addEmptyRows();
  }

  #addEmptyRows() {
    const rowCount = Math.max(MIN_ROW_COUNT, this.getChoices().length + 1);
    while (this.#rows.length < rowCount) this.#addRow({ text: '', isCorrect: false });
  }

  /** @param {Choice} choice */
  #addRow({ text, isCorrect }) {
    const index = this.#rows.length;
    const label = `Choice ${index + 1}`;
    const input = createElement('input', { 'aria-label': label, placeholder: label, dir: 'auto', autocomplete: 'off' });
    const checkbox = createElement('input', { type: 'checkbox', 'aria-label': `${label} is correct` });
    [input.value, checkbox.checked] = [text, isCorrect];
    input.addEventListener('paste', (event) => this.#pasteLines(event, index));
    input.addEventListener('keydown', (event) => {
      if (event.key !== 'Enter' || event.isComposing) return;
      event.preventDefault(); // It would open the question.
      this.#rows[index + 1]?.input.focus();
    });
    this.#rows.push({ input, checkbox });
    this.#list.append(createElement('li', {}, input, createElement('label', { class: 'option' }, checkbox, 'Correct')));
  }

  /**
   * Replaces the row at `index` with one for each pasted line or spreadsheet cell.
   * @param {ClipboardEvent} event
   * @param {number} index
   */
  #pasteLines(event, index) {
    const text = event.clipboardData?.getData('text') ?? '';
    const lines = splitLines(splitLines(text).length > 1 ? text : text.replaceAll('\t', '\n'));
    if (lines.length < 2) return;
    event.preventDefault();
    const pastedChoices = lines.map((line) => ({ text: line.trim(), isCorrect: false }));
    this.setChoices(this.getChoices().toSpliced(index, 1, ...pastedChoices));
    this.#list.dispatchEvent(new Event('input', { bubbles: true }));
  }
}

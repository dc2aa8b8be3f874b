import { loadTabValue, saveTabValue } from '../console/tab-state.js';
import { createBlankDraft, DEFAULT_DRAFT, isBlankDraft } from './question-draft.js';
/** @import { QuestionDraft } from './question-draft.js' */

export const MAX_DRAFT_COUNT = 500;

/** A room's questions that have not been asked. It is never empty, and outlives a reload. The form edits the selected one. */
export class DraftList {
  #valueName;
  #onChange;
  /** @type {QuestionDraft[]} */
  drafts;
  /** @type {number} */
  selectedIndex;

  /**
   * @param {string} roomId
   * @param {() => void} onChange
   */
  constructor(roomId, onChange) {
    this.#valueName = `drafts:${roomId}`;
    this.#onChange = onChange;
    const saved = loadTabValue(this.#valueName);
    this.drafts = saved?.drafts ?? [DEFAULT_DRAFT];
    this.selectedIndex = saved?.selectedIndex ?? 0;
  }

  getSelectedDraft() {
    return this.drafts[this.selectedIndex];
  }

  /** @param {QuestionDraft} draft */
  replaceSelectedDraft(draft) {
    this.#setDrafts(this.drafts.with(this.selectedIndex, draft), this.selectedIndex);
  }

  /** @param {number} index */
  selectDraft(index) {
    this.#setDrafts(this.drafts, index);
  }

  addBlankDraft() {
    this.#setDrafts([...this.drafts, createBlankDraft(this.getSelectedDraft())], this.drafts.length);
  }

  /**
   * Appends `drafts`, removes the blank ones, and selects the first of the list.
   * @param {QuestionDraft[]} drafts Not empty.
   */
  importDrafts(drafts) {
    this.#setDrafts([...this.drafts.filter((draft) => !isBlankDraft(draft)), ...drafts], 0);
  }

  /** @param {-1 | 1} offset */
  moveSelectedDraft(offset) {
    const index = this.selectedIndex + offset;
    const others = this.drafts.toSpliced(this.selectedIndex, 1);
    this.#setDrafts(others.toSpliced(index, 0, this.getSelectedDraft()), index);
  }

  /**
   * Removes one matching draft, the selected one if possible. Its successor takes the selection, or else the first.
   * @param {(draft: QuestionDraft) => boolean} isMatch
   */
  removeDraft(isMatch) {
    const index = isMatch(this.getSelectedDraft()) ? this.selectedIndex : this.drafts.findIndex(isMatch);
    if (index < 0) return;
    const drafts = this.drafts.length > 1 ? this.drafts.toSpliced(index, 1) : [createBlankDraft(this.drafts[0])];
    this.#setDrafts(drafts, (this.selectedIndex - (index < this.selectedIndex ? 1 : 0)) % drafts.length);
  }

  clearDrafts() {
    this.#setDrafts([DEFAULT_DRAFT], 0);
  }

  /**
   * @param {QuestionDraft[]} drafts
   * @param {number} selectedIndex
   */
  #setDrafts(drafts, selectedIndex) {
    if (drafts.length > MAX_DRAFT_COUNT) {
      throw new RangeError(`The list would have ${drafts.length} questions. It holds at most ${MAX_DRAFT_COUNT}.`);
    }
    [this.drafts, this.selectedIndex] = [drafts, selectedIndex];
    saveTabValue(this.#valueName, { drafts, selectedIndex });
    this.#onChange();
  }
}

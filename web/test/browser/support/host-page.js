import { expect } from '@playwright/test';
/** @import { Page } from '@playwright/test' */

export class HostPage {
  /** @param {Page} page */
  constructor(page) {
    this.page = page;
    this.dialog = page.getByRole('dialog');
    this.notices = page.locator('#notices');
    this.summary = page.locator('#room-summary');
    this.panel = page.locator('#question-panel');
    this.verdict = page.locator('#verdict');
    this.questionText = page.getByRole('textbox', { name: 'Question' });
    this.choiceFields = page.getByRole('textbox', { name: /^Choice \d+$/ });
    this.drafts = page.locator('#drafts li');
    this.standings = page.locator('#standings li');
    this.playerName = page.getByLabel('Player name');
    this.invitedNames = page.locator('#invitations bdi');
  }

  /** @param {string} roomUrl */
  async openRoom(roomUrl) {
    await this.page.goto(roomUrl);
    await expect(this.panel).toBeVisible();
    return this;
  }

  /** @param {string} name */
  clickButton(name) {
    return this.page.getByRole('button', { name, exact: true }).last().click();
  }

  /** The dialog opens after a request, and its button has the name of the page's. */
  async endQuiz() {
    await this.clickButton('End quiz');
    await this.dialog.getByRole('button', { name: 'End quiz', exact: true }).click();
  }

  /**
   * @param {string[]} choices
   * @param {string} [correctChoice]
   */
  async fillChoices(choices, correctChoice) {
    for (const [index, choice] of choices.entries()) {
      await this.choiceFields.nth(index).fill(choice);
      await this.page.getByLabel(`Choice ${index + 1} is correct`).setChecked(choice === correctChoice);
    }
  }

  /** Returns the values of the choice fields, including the empty ones. */
  listChoices() {
    return this.choiceFields.evaluateAll((inputs) => inputs.map((input) => Reflect.get(input, 'value')));
  }

  /** @param {string | Buffer} content */
  importQuestions(content) {
    return this.page
      .locator('#draft-file')
      .setInputFiles({ name: 'quiz.csv', mimeType: 'text/csv', buffer: Buffer.from(content) });
  }

  /**
   * Returns the content of the file that a button offers. WebDriver BiDi reports no downloads.
   * @param {string} name
   */
  async downloadFile(name) {
    await this.page.evaluate(() => {
      Reflect.deleteProperty(window, 'download');
      URL.createObjectURL = (blob) => (Reflect.set(window, 'download', blob), 'about:blank');
      HTMLAnchorElement.prototype.click = () => {};
    });
    await this.clickButton(name);
    await this.page.waitForFunction(() => 'download' in window);
    return this.page.evaluate(() => Reflect.get(window, 'download').text());
  }

  /** @param {string} name */
  async invitePlayer(name) {
    await this.playerName.fill(name);
    await this.playerName.press('Enter');
  }

  /** @param {string} owner */
  getJoinLink(owner) {
    return this.page.getByRole('link', { name: `Join link for ${owner}`, exact: true });
  }

  /** @param {string} owner */
  async getJoinUrl(owner) {
    return String(await this.getJoinLink(owner).getAttribute('href'));
  }

  /** @param {string} playerId */
  getAnswerRow(playerId) {
    return this.page.locator('.answer', { has: this.page.getByText(playerId, { exact: true }) });
  }

  /** @param {string} reason */
  async submitReason(reason) {
    await this.dialog.getByLabel('Reason').fill(reason);
    await this.page.keyboard.press('Enter');
    await expect(this.dialog).toHaveCount(0);
  }
}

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
    this.choices = page.getByLabel('Choices');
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

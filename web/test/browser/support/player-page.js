import { expect } from '@playwright/test';
/** @import { Page } from '@playwright/test' */

/** The player page, with a record of its WebSocket traffic. */
export class PlayerPage {
  /** @type {Record<string, any>[]} */
  sentMessages = [];
  /** @type {Record<string, any>[]} */
  receivedMessages = [];
  /** @type {string[]} */
  socketUrls = [];

  /** @param {Page} page */
  constructor(page) {
    this.page = page;
    this.connection = page.locator('#connection');
    this.prompt = page.locator('#prompt');
    this.outcome = page.locator('#outcome');
    this.buzzer = page.getByRole('button', { name: 'Buzz' });
    page.on('websocket', (socket) => {
      this.socketUrls.push(socket.url());
      socket.on('framesent', ({ payload }) => this.sentMessages.push(JSON.parse(payload.toString())));
      socket.on('framereceived', ({ payload }) => this.receivedMessages.push(JSON.parse(payload.toString())));
    });
  }

  /** @param {string} joinUrl */
  async joinRoom(joinUrl) {
    await this.page.goto(joinUrl);
    await expect(this.connection).toHaveText('Connected');
    return this;
  }

  async reloadPage() {
    await this.page.reload();
    await expect(this.connection).toHaveText('Connected');
  }

  /**
   * Waits for the buzzer, and taps it no sooner than `reactionMs` after it appeared.
   * @param {number} reactionMs
   */
  async tapBuzzer(reactionMs) {
    await this.page.waitForFunction(() => document.querySelector('#controls:not([hidden]) .buzzer:enabled'));
    await this.page.waitForTimeout(reactionMs);
    await this.buzzer.tap();
  }

  async tapPass() {
    await this.page.getByRole('button', { name: 'Pass' }).tap();
  }

  /** Returns the distinct `reaction_us` values of all sent answers. */
  getSentReactionsUs() {
    return [...new Set(this.sentMessages.filter(({ type }) => type === 'answer').map((answer) => answer.reaction_us))];
  }
}

import { expect } from '@playwright/test';
/** @import { Page } from '@playwright/test' */

/** The server refuses a faster answer to a question of the host page. */
export const FALSE_START_MS = 150;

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
    this.winner = page.locator('#winner');
    this.standings = page.locator('#standings');
    this.correctAnswer = page.locator('#correct-answer');
    this.rankingRows = page.locator('#ranking li');
  }

  /**
   * Wraps the page's WebSocket, because WebDriver BiDi reports no frames.
   * @param {Page} page
   */
  static async create(page) {
    const player = new PlayerPage(page);
    page.on('console', (message) => {
      const [, listName, json] = /^(socketUrls|sentMessages|receivedMessages) (.*)$/s.exec(message.text()) ?? [];
      if (listName) Reflect.get(player, listName).push(JSON.parse(json));
    });
    await page.addInitScript(() => {
      globalThis.WebSocket = class extends WebSocket {
        /** @param {string | URL} url */
        constructor(url) {
          super(url);
          console.debug(`socketUrls "${url}"`);
          this.addEventListener('message', ({ data }) =>
            console.debug(`receivedMessages ${data.replaceAll('%', '\\u0025')}`),
          );
        }

        /** @param {string} data */
        send(data) {
          console.debug(`sentMessages ${data.replaceAll('%', '\\u0025')}`);
          super.send(data);
        }
      };
    });
    return player;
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
    await this.tapButton('Buzz');
  }

  /**
   * Waits until the SDK has started the stopwatch of `question`, and then for `reactionMs`.
   * @param {number} question
   * @param {number} reactionMs
   */
  async waitForReactionTime(question, reactionMs) {
    await expect.poll(() => this.sentMessages).toContainEqual({ type: 'displayed', question });
    await this.page.waitForTimeout(reactionMs);
  }

  /**
   * Waits until a press has a longer reaction time than the first answer of `rival`, however late either page displayed it.
   * @param {PlayerPage} rival
   */
  async waitUntilSlowerThan(rival) {
    const findAnswer = () => rival.sentMessages.find(({ type }) => type === 'answer');
    await expect.poll(findAnswer).toBeDefined();
    await this.waitForReactionTime(findAnswer()?.question, findAnswer()?.reaction_us / 1000 + 50);
  }

  /**
   * Playwright cannot tap in Firefox, so it clicks there. touch.spec.js sends touches to both browsers.
   * @param {string} name
   */
  async tapButton(name) {
    const button = this.page.getByRole('button', { name, exact: true });
    await (this.page.context().browser()?.browserType().name() === 'chromium' ? button.tap() : button.click());
  }

  /** @param {string} text */
  async typeAnswer(text) {
    const input = this.page.getByRole('textbox', { name: 'Your answer' });
    await input.fill(text);
    await this.page.waitForTimeout(FALSE_START_MS);
    await input.press('Enter');
  }

  /** Returns the number of main connections that have joined or were promoted. */
  countMainConnections() {
    return this.sentMessages.filter(({ type, standby }) => type === 'promote' || (type === 'join' && !standby)).length;
  }

  /** Returns the `node` of each welcome. */
  listWelcomedNodes() {
    return this.receivedMessages.filter(({ type }) => type === 'welcome').map(({ node }) => node);
  }

  async waitForStandby() {
    await expect.poll(() => new Set(this.listWelcomedNodes()).size).toBe(2);
  }

  /** Returns the distinct `reaction_us` values of all sent answers. */
  getSentReactionsUs() {
    return [...new Set(this.sentMessages.filter(({ type }) => type === 'answer').map((answer) => answer.reaction_us))];
  }
}

/** @import { Browser, CDPSession } from '@playwright/test' */

/**
 * A tab that can really be hidden and frozen. Playwright's focus emulation keeps its own pages visible, so this one is
 * created in the browser's default context, which Playwright does not manage, and driven through the DevTools protocol.
 */
export class UnmanagedTab {
  #browserSession;
  #targetId;
  #sessionId;
  #lastCommandId = 0;
  #foregroundTargetId = '';

  /**
   * @param {CDPSession} browserSession
   * @param {string} targetId
   * @param {string} sessionId
   */
  constructor(browserSession, targetId, sessionId) {
    this.#browserSession = browserSession;
    this.#targetId = targetId;
    this.#sessionId = sessionId;
  }

  /**
   * @param {Browser} browser
   * @param {string} url
   */
  static async open(browser, url) {
    const browserSession = await browser.newBrowserCDPSession();
    const { targetId } = await browserSession.send('Target.createTarget', { url });
    const { sessionId } = await browserSession.send('Target.attachToTarget', { targetId });
    return new UnmanagedTab(browserSession, targetId, sessionId);
  }

  /** Opens another tab in the foreground. */
  async hide() {
    this.#foregroundTargetId = (
      await this.#browserSession.send('Target.createTarget', { url: 'about:blank' })
    ).targetId;
  }

  async show() {
    await this.#browserSession.send('Target.activateTarget', { targetId: this.#targetId });
    await this.#browserSession.send('Target.closeTarget', { targetId: this.#foregroundTargetId });
  }

  /** @param {'frozen' | 'active'} state */
  async setLifecycleState(state) {
    await this.#sendCommand('Page.setWebLifecycleState', { state });
  }

  async pressSpace() {
    await this.#sendCommand('Input.dispatchKeyEvent', { type: 'keyDown', key: ' ' });
  }

  /** @param {string} expression */
  async evaluate(expression) {
    return (await this.#sendCommand('Runtime.evaluate', { expression, awaitPromise: true })).result.value;
  }

  /** @param {string} elementId */
  getText(elementId) {
    return this.evaluate(`document.getElementById(${JSON.stringify(elementId)})?.textContent`);
  }

  async close() {
    await this.#browserSession.send('Target.closeTarget', { targetId: this.#targetId });
  }

  /**
   * @param {string} method
   * @param {object} params
   * @returns {Promise<any>}
   */
  #sendCommand(method, params) {
    const id = ++this.#lastCommandId;
    return new Promise((resolve, reject) => {
      const handleMessage = (/** @type {{message: string}} */ event) => {
        const response = JSON.parse(event.message);
        if (response.id !== id) return;
        this.#browserSession.off('Target.receivedMessageFromTarget', handleMessage);
        if (response.error) reject(new Error(`${method} failed: ${response.error.message}`));
        else resolve(response.result);
      };
      this.#browserSession.on('Target.receivedMessageFromTarget', handleMessage);
      const message = JSON.stringify({ id, method, params });
      this.#browserSession.send('Target.sendMessageToTarget', { sessionId: this.#sessionId, message }).catch(reject);
    });
  }
}

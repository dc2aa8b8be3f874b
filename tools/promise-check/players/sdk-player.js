import { joinRoom } from '../../../web/sdk/index.js';
import { Tab } from './browser.js';

/** Node.js rounds both the start and the delay of a timer down to milliseconds. */
const MAX_TIMER_LEAD_MS = 3;

/** An honest player on the unmodified browser SDK. Its plans have the behavior `honest` or `reload`. */
export class SdkPlayer {
  #tab;
  #player;
  /** @type {Set<number>} */
  #unconfirmedQuestions = new Set();
  #reloadedQuestion = 0;

  /**
   * @param {import('./device.js').Device} device
   * @param {import('../../../web/sdk/index.js').StandbyMode} standby
   */
  constructor(device, standby) {
    this.device = device;
    this.#tab = new Tab(device);
    this.#player = this.#tab.runScript(() => joinRoom({ ...device.grant, standby }));
    this.#player.on('prompt', ({ question }) => this.#handlePrompt(question));
    this.#player.on('answer', ({ question }) => this.#unconfirmedQuestions.add(question));
    this.#player.on('receipt', ({ question }) => this.#unconfirmedQuestions.delete(question));
    this.#player.on('refusal', ({ question }) => this.#unconfirmedQuestions.delete(question));
  }

  get state() {
    return this.#player.state;
  }

  hasPendingAnswer() {
    return this.#unconfirmedQuestions.size > 0;
  }

  reloadPage() {
    this.stop();
    this.#unconfirmedQuestions.clear();
    this.device.renewSessionId();
    this.#tab.runScript(() => this.#player.rejoin());
  }

  stop() {
    this.#tab.pendingInput = undefined;
    this.#tab.runScript(() => this.#player.close());
  }

  /** @param {number} question */
  #handlePrompt(question) {
    this.#tab.frameAtMs = performance.now();
    // Follows the SDK's animation frame, which a stall of this process can delay.
    queueMicrotask(() => queueMicrotask(() => this.#planInput(question)));
  }

  /** @param {number} question */
  #planInput(question) {
    const plan = this.device.plans.get(question);
    if (!plan) {
      this.#scheduleInput(0, () => this.#player.pass());
    } else if (plan.behavior === 'reload' && this.#reloadedQuestion < question) {
      this.#reloadedQuestion = question;
      this.#scheduleInput(0, () => this.reloadPage());
    } else {
      this.#scheduleInput(plan.reactionUs / 1000, (timeStamp) => this.#player.answer({ timeStamp }, plan.choice));
    }
  }

  /** @param {number} delayMs From the display. @param {(timeStamp: number) => void} handleInput */
  #scheduleInput(delayMs, handleInput) {
    const atMs = this.#tab.frameAtMs + delayMs;
    this.#tab.pendingInput = { atMs, dispatch: () => handleInput(atMs) };
    setTimeout(() => this.#tab.dispatchDueInput(), delayMs + MAX_TIMER_LEAD_MS);
  }
}

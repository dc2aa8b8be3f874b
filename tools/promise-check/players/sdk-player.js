import { joinRoom } from '../../../web/sdk/index.js';
import { Tab } from './browser.js';

/** An honest player on the unmodified browser SDK. Its plans have the behavior `honest` or `reload`. */
export class SdkPlayer {
  #tab;
  #player;
  /** @type {Set<number>} */
  #unconfirmedQuestions = new Set();
  #reloadedQuestion = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #inputTimer;

  /**
   * @param {import('./device.js').Device} device
   * @param {import('../../../web/sdk/index.js').StandbyMode} standby
   */
  constructor(device, standby) {
    this.device = device;
    this.#tab = new Tab(device);
    this.#player = this.#tab.runScript(() => joinRoom({ ...device.grant, standby }));
    this.#player.on('prompt', ({ question }) => this.#scheduleInput(question));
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
    this.device.renewSessionId();
    this.#tab.runScript(() => this.#player.rejoin());
  }

  stop() {
    clearTimeout(this.#inputTimer);
    this.#tab.runScript(() => this.#player.close());
  }

  /** @param {number} question */
  #scheduleInput(question) {
    clearTimeout(this.#inputTimer);
    this.#tab.frameAtMs = performance.now();
    const plan = this.device.plans.get(question);
    if (!plan) {
      this.#inputTimer = setTimeout(() => this.#player.pass());
    } else if (plan.behavior === 'reload' && this.#reloadedQuestion < question) {
      this.#reloadedQuestion = question;
      this.#inputTimer = setTimeout(() => this.reloadPage());
    } else {
      const reactionMs = plan.reactionUs / 1000;
      const inputEvent = { timeStamp: this.#tab.frameAtMs + reactionMs };
      this.#inputTimer = setTimeout(() => this.#player.answer(inputEvent, plan.choice), Math.ceil(reactionMs));
    }
  }
}

import { createElement, createUserText, getElement, setText } from '../shared/dom.js';
import { parsePrompt } from '../shared/format.js';
import { createAnswerField } from './answer-field.js';
import { isSpectatorScreen } from './viewport.js';
/** @import { Player, Prompt, RoundSummary } from '../../sdk/index.js' */

/** A shortcut is one key, because the first key of a longer one would answer. */
const DIGIT_KEYS = '123456789';
const LETTER_KEYS = 'ABCDEFGHIJKLMNOPQRSTUVWXYZ';

/** The question's text, countdown and answer controls. */
export class QuestionView {
  #player;
  #controls = getElement('controls');
  #passButton = getElement('pass');
  #countdown = /** @type {HTMLProgressElement} */ (getElement('countdown'));
  /** @type {(() => void)[]} */
  #unbindFunctions = [];
  /** The `performance.now()` at which this player's answer window began. */
  #openedAtMs = 0;
  #cutoffMs = 0;
  /** @type {{endsAtMs: number, durationMs: number} | undefined} The room's wait for other players after the cutoff. */
  #wait;
  #windowMs = 0;
  #animationFrameId = 0;

  /** @param {Player} player */
  constructor(player) {
    this.#player = player;
    player.bindPass(this.#passButton);
  }

  showWaiting() {
    this.#showHeading('waiting', 'Get ready', 'Waiting for the next question');
  }

  /** @param {Prompt} message */
  showPrompt(message) {
    const { text, choices, input } = parsePrompt(message.prompt);
    this.#showHeading('open', `Question ${message.question}`, text);
    const shortcuts = choices.length > DIGIT_KEYS.length ? LETTER_KEYS : DIGIT_KEYS;
    for (const [index, choice] of choices.entries()) {
      const keys = [...shortcuts.slice(index, index + 1)];
      const content = [
        ...keys.map((key) => createElement('kbd', { 'aria-hidden': 'true' }, key)),
        createUserText(choice),
      ];
      this.#addControl(createElement('button', { class: 'choice', 'data-choice': choice }, ...content), keys);
    }
    if (choices.length === 0 && !isSpectatorScreen()) {
      if (input) this.#controls.append(createAnswerField(this.#player, input));
      else this.#addControl(createElement('button', { class: 'buzzer' }, 'Buzz'), [' ', 'Enter']);
      this.#controls.querySelector('input')?.focus();
    }
    this.#passButton.hidden = false;
    this.#startCountdown(message);
  }

  /**
   * @param {number} question
   * @param {unknown} prompt
   */
  showRuledQuestion(question, prompt) {
    this.#showHeading('ruled', `Question ${question}`, parsePrompt(prompt).text);
  }

  /** @param {number} cutoffMs */
  setCutoff(cutoffMs) {
    this.#cutoffMs = cutoffMs;
  }

  /** @param {number} remainingMs The time for which the room still awaits other players. */
  setRemainingWait(remainingMs) {
    const durationMs = Math.max(remainingMs, this.#wait?.durationMs ?? 1);
    this.#wait = { endsAtMs: performance.now() + remainingMs, durationMs };
    this.#drawCountdown();
  }

  stopCountdown() {
    cancelAnimationFrame(this.#animationFrameId);
    this.#countdown.value = 0;
    setText(getElement('seconds-left'));
  }

  /** @param {RoundSummary} round Its answer's control stays marked. */
  disableControls({ answer }) {
    this.#passButton.hidden = true;
    const input = this.#controls.querySelector('input');
    if (input) Object.assign(input, { disabled: true, value: answer?.choice ?? input.value });
    for (const button of this.#controls.querySelectorAll('button')) {
      button.disabled = true;
      button.setAttribute('aria-pressed', `${answer !== undefined && button.dataset.choice === answer.choice}`);
    }
  }

  /**
   * @param {'waiting' | 'open' | 'ruled'} phase
   * @param {string} label
   * @param {string} text
   */
  #showHeading(phase, label, text) {
    for (const unbind of this.#unbindFunctions.splice(0)) unbind();
    cancelAnimationFrame(this.#animationFrameId);
    this.#controls.replaceChildren();
    this.#passButton.hidden = true;
    document.body.dataset.phase = phase;
    setText(getElement('question-number'), label);
    setText(getElement('seconds-left'));
    setText(getElement('prompt'), text);
    scrollTo(0, 0);
  }

  /**
   * @param {HTMLButtonElement} button
   * @param {string[]} keys
   */
  #addControl(button, keys) {
    this.#controls.append(button);
    try {
      this.#unbindFunctions.push(this.#player.bindAnswer(button, { choice: button.dataset.choice, keys }));
    } catch (error) {
      // The server does not inspect a prompt, so a choice can exceed an answer's size limit. The others must still work.
      if (!(error instanceof RangeError)) throw error;
      button.disabled = true;
    }
  }

  /** @param {Prompt} message */
  #startCountdown({ answer_window_ms: windowMs, elapsed_us: elapsedUs = 0 }) {
    this.#openedAtMs = performance.now() - elapsedUs / 1000;
    this.#windowMs = this.#cutoffMs = windowMs;
    this.#wait = undefined;
    this.#drawCountdown();
  }

  /** Counts down to the cutoff, also after the answer, and then to the end of the room's wait. */
  #drawCountdown() {
    cancelAnimationFrame(this.#animationFrameId);
    const nowMs = performance.now();
    // The SDK keeps the time only while the player may answer.
    const answerTimeMs = this.#player.getRemainingMs();
    if (answerTimeMs > 0) this.#openedAtMs = nowMs + answerTimeMs - this.#cutoffMs;
    const wait = answerTimeMs > 0 ? undefined : this.#wait;
    const remainingMs = Math.max(0, (wait?.endsAtMs ?? this.#openedAtMs + this.#cutoffMs) - nowMs);
    this.#countdown.max = wait?.durationMs ?? this.#windowMs;
    this.#countdown.value = remainingMs;
    setText(getElement('seconds-left'), remainingMs > 0 ? `· ${Math.ceil(remainingMs / 1000)} s` : '');
    if (remainingMs > 0) this.#animationFrameId = requestAnimationFrame(() => this.#drawCountdown());
  }
}

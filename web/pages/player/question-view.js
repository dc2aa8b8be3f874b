import { createElement, createUserText, getElement, setText } from '../shared/dom.js';
import { parsePrompt } from '../shared/format.js';
/** @import { Player, Prompt, RoundSummary } from '../../sdk/index.js' */

/** Values of `data-text-size` in player.css, largest first. */
const TEXT_SIZES = ['large', 'medium', 'small'];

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
  #cutoffMs = 0;
  #animationFrameId = 0;

  /** @param {Player} player */
  constructor(player) {
    this.#player = player;
    player.bindPass(this.#passButton);
    visualViewport?.addEventListener('resize', updateScrollability);
    new ResizeObserver(updateScrollability).observe(document.body);
  }

  showWaiting() {
    this.#showHeading('waiting', 'Get ready', 'Waiting for the next question');
  }

  /** @param {Prompt} message */
  showPrompt(message) {
    const { text, choices } = parsePrompt(message.prompt);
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
    if (choices.length === 0) this.#addControl(createElement('button', { class: 'buzzer' }, 'Buzz'), [' ', 'Enter']);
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

  /** Selects the largest text size at which the page needs no scrolling, or else the smallest. */
  fitToViewport() {
    for (const textSize of TEXT_SIZES) {
      document.body.dataset.textSize = textSize;
      if (document.body.offsetHeight <= innerHeight + 1) break;
    }
    updateScrollability();
  }

  /** @param {number} cutoffMs */
  setCutoff(cutoffMs) {
    this.#cutoffMs = cutoffMs;
  }

  /** @param {RoundSummary} round Its answer's control stays marked. */
  disableControls({ answer }) {
    this.#passButton.hidden = true;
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
  #startCountdown({ answer_window_ms: windowMs, elapsed_us: elapsedUs = 0, eligible = true }) {
    const openedAtMs = performance.now() - elapsedUs / 1000;
    this.#countdown.max = windowMs;
    this.#cutoffMs = windowMs;
    const drawFrame = () => {
      // The SDK keeps no time for a spectator or an excluded player.
      const remainingMs = eligible ? this.#player.getRemainingMs() : openedAtMs + this.#cutoffMs - performance.now();
      this.#countdown.value = remainingMs;
      setText(getElement('seconds-left'), remainingMs > 0 ? `· ${Math.ceil(remainingMs / 1000)} s` : '');
      if (remainingMs > 0) this.#animationFrameId = requestAnimationFrame(drawFrame);
    };
    drawFrame();
  }
}

/** A touch on the buzzer may start a scroll only if the page overflows or is zoomed in. */
function updateScrollability() {
  document.body.classList.toggle(
    'scrollable',
    document.body.offsetHeight > (visualViewport?.height ?? innerHeight) + 1,
  );
}

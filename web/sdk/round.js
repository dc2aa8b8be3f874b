import { expectsAnimationFrame } from './platform.js';
import { computeResumedMs } from './resumed-time.js';
import { CLOCK_RESOLUTION_MS, Stopwatch } from './stopwatch.js';
/** @import { Answer, Pass, Prompt } from './messages.js' */
/** @import { PromptDelivery } from './resumed-time.js' */

/** A page that gets no animation frame within this time is treated as hidden. */
const ANIMATION_FRAME_TIMEOUT_MS = 1000;
const FRAME_INTERVAL_MS = 1000 / 60;

/**
 * Timing starts at most this long after a prompt with media. The server cannot tell decoding from an understated reaction,
 * and flags more than 50 ms of either; see journal/decisions/sealed-media.md.
 */
const MAX_MEDIA_DELAY_MS = 40;

/** An input event is dispatched after its `timeStamp`, so the pass waits this long for one from before the cutoff. */
const INPUT_DISPATCH_GRACE_MS = 25;

/** @typedef {'declined' | 'window' | 'cutoff'} PassCause `cutoff` means that a faster answer ended the window early. */
/** @typedef {Pass & {cause: PassCause}} PassEvent */

/**
 * An input that began after the display. The pass at the cutoff waits until either function is called.
 * @typedef {object} Press
 * @property {(addedMs?: number) => boolean} commit Returns whether it was submitted, with `addedMs` more reaction time.
 * @property {() => void} release `commit` may still follow.
 */

/**
 * What a later session needs to continue a round.
 * @typedef {object} RoundSnapshot
 * @property {number} question
 * @property {number} [originEpochMs] The `Date.now()` time of a reaction of 0.
 * @property {number} [resumedMs] The reaction time at this session's display.
 * @property {boolean} [isUnseen] Whether the page has been hidden and silent since the prompt arrived.
 * @property {Answer | PassEvent} [submission]
 * @property {boolean} [hasReply] Whether the server has sent a receipt or refusal.
 */

/**
 * @typedef {object} RoundListener
 * @property {() => void} onDisplay
 * @property {() => void} onClockStep The snapshot's `originEpochMs` has changed.
 * @property {(submission: Answer | PassEvent) => void} onSubmit Called at most once.
 */

/** Times one question from its display to one answer or pass. */
export class Round {
  /** @type {Answer | PassEvent | undefined} */
  submission;
  #prompt;
  #delivery;
  #listener;
  #previous;
  #cutoffUs;
  #isOpen;
  /** @type {Set<Press>} */
  #pendingPresses = new Set();
  #receivedAtMs = performance.now();
  #latestDisplayAtMs = Infinity;
  /** @type {{atMs: number, resumedMs: number, stopwatch: Stopwatch} | undefined} */
  #display;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #clockTimer;

  /**
   * @param {Prompt} prompt
   * @param {PromptDelivery} delivery
   * @param {RoundSnapshot | undefined} previous The last round that any session of this player saved.
   * @param {RoundListener} listener
   */
  constructor(prompt, delivery, previous, listener) {
    /** @readonly */
    this.question = prompt.question;
    this.#prompt = prompt;
    this.#delivery = delivery;
    this.#listener = listener;
    this.#previous = previous?.question === prompt.question ? previous : undefined;
    this.#cutoffUs = prompt.answer_window_ms * 1000;
    // `start` repeats a submission of this browser, with its cause.
    this.#isOpen = prompt.eligible !== false && (!prompt.passed || this.#previous?.submission !== undefined);
  }

  /**
   * Must be called after the prompt was written to the DOM, in the same task: the next frame then shows it.
   * @param {Promise<number | undefined>} [mediaDisplay] Yields the time at which the prompt's media appeared, if it did.
   */
  start(mediaDisplay) {
    if (!this.#isOpen) return;
    const writtenAtMs = performance.now();
    if (this.#previous?.submission) {
      this.#submit(this.#previous.submission);
    } else if (mediaDisplay) {
      this.#setLatestDisplay(writtenAtMs + MAX_MEDIA_DELAY_MS);
      mediaDisplay.then((displayedAtMs = Infinity) => {
        if (displayedAtMs < this.#latestDisplayAtMs) this.#startStopwatch(displayedAtMs);
      });
    } else if (!expectsAnimationFrame()) {
      this.#startStopwatch(writtenAtMs);
    } else {
      // A frame's timestamp is its vsync time, which does not hold if a script delayed the frame past the next vsync.
      requestAnimationFrame((frameAtMs) => {
        const scheduledAtMs = Math.max(frameAtMs, this.#receivedAtMs);
        const nowMs = performance.now();
        this.#startStopwatch(nowMs - scheduledAtMs > FRAME_INTERVAL_MS ? nowMs : scheduledAtMs);
      });
      this.#timer = setTimeout(() => this.#startStopwatch(writtenAtMs), ANIMATION_FRAME_TIMEOUT_MS);
    }
  }

  /**
   * Excludes the page's rendering of the media, which has just ended, from `MAX_MEDIA_DELAY_MS`.
   * @param {number} startedAtMs
   */
  excludeMediaRendering(startedAtMs) {
    if (!this.#isOpen || this.#display || this.#latestDisplayAtMs === Infinity) return;
    if (startedAtMs < this.#latestDisplayAtMs)
      this.#setLatestDisplay(this.#latestDisplayAtMs + performance.now() - startedAtMs);
  }

  /** @param {number} latestAtMs */
  #setLatestDisplay(latestAtMs) {
    this.#latestDisplayAtMs = latestAtMs;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#startStopwatch(latestAtMs), latestAtMs - performance.now());
  }

  /**
   * Measures the reaction of an input that may become an answer.
   * @param {number} inputAtMs
   * @param {string | undefined} choice
   * @returns {Press | undefined} `undefined` if the round was not open and displayed at `inputAtMs`.
   */
  beginPress(inputAtMs, choice) {
    return this.#createPress(inputAtMs, (reactionUs) => this.#submitAnswer(reactionUs, choice));
  }

  /**
   * Like `beginPress`, for an input that may become a pass.
   * @param {number} inputAtMs
   */
  beginPass(inputAtMs) {
    return this.#createPress(inputAtMs, () => this.pass('declined'));
  }

  /**
   * @param {PassCause} cause
   * @returns {boolean} Whether a pass was submitted.
   */
  pass(cause) {
    if (!this.#isOpen) return false;
    this.#submit({ type: 'pass', question: this.question, cause });
    return true;
  }

  /**
   * @param {number} cutoffUs
   * @returns {boolean} Whether `cutoffUs` is below the previous cutoff.
   */
  lowerCutoff(cutoffUs) {
    if (cutoffUs >= this.#cutoffUs) return false;
    this.#cutoffUs = cutoffUs;
    this.#schedulePass();
    return true;
  }

  close() {
    this.#isOpen = false;
    clearInterval(this.#clockTimer);
    clearTimeout(this.#timer);
  }

  getRemainingMs() {
    return this.#isOpen ? Math.max(0, this.#getTimeToCutoffMs()) : 0;
  }

  /** @returns {RoundSnapshot} */
  createSnapshot() {
    const originEpochMs = this.#display?.stopwatch.getOriginEpochMs();
    return { question: this.question, originEpochMs, resumedMs: this.#display?.resumedMs, submission: this.submission };
  }

  /**
   * Returns the snapshot that a display at the prompt's arrival would give.
   * @returns {RoundSnapshot}
   */
  createArrivalSnapshot() {
    const resumedMs = this.#getInitialElapsedMs(this.#receivedAtMs);
    const originEpochMs = new Stopwatch(this.#receivedAtMs - resumedMs).getOriginEpochMs();
    return { question: this.question, originEpochMs, resumedMs };
  }

  /**
   * @param {number} inputAtMs
   * @param {(reactionUs: number) => boolean} submit
   * @returns {Press | undefined}
   */
  #createPress(inputAtMs, submit) {
    // A busy page dispatches input before an overdue timer.
    if (inputAtMs >= this.#latestDisplayAtMs) this.#startStopwatch(this.#latestDisplayAtMs);
    if (!this.#isOpen || !this.#display || inputAtMs < this.#display.atMs) return undefined;
    const reactionMs = this.#display.stopwatch.getElapsedMs(inputAtMs);
    /** @type {Press} */
    const press = {
      commit: (addedMs = 0) => {
        this.#pendingPresses.delete(press);
        return submit(Math.round((reactionMs + addedMs) * 1000));
      },
      release: () => {
        this.#pendingPresses.delete(press);
        this.#schedulePass();
      },
    };
    this.#pendingPresses.add(press);
    return press;
  }

  /**
   * @param {number} reactionUs
   * @param {string | undefined} choice
   */
  #submitAnswer(reactionUs, choice) {
    if (!this.#isOpen) return false;
    if (reactionUs > this.#cutoffUs) {
      this.#passAtCutoff();
      return false;
    }
    const { question, stamp } = this.#prompt;
    this.#submit({ type: 'answer', question, stamp, reaction_us: reactionUs, choice });
    return true;
  }

  #passAtCutoff() {
    if (this.#pendingPresses.size > 0) return;
    this.pass(this.#cutoffUs < this.#prompt.answer_window_ms * 1000 ? 'cutoff' : 'window');
  }

  /** @param {number} displayedAtMs */
  #startStopwatch(displayedAtMs) {
    if (!this.#isOpen || this.#display) return;
    const resumedMs = this.#getInitialElapsedMs(displayedAtMs);
    const stopwatch = new Stopwatch(displayedAtMs - resumedMs);
    this.#display = { atMs: displayedAtMs, resumedMs, stopwatch };
    this.#schedulePass();
    this.#watchWallClock(stopwatch);
    this.#listener.onDisplay();
  }

  /**
   * A later document cannot observe a step that preceded its start.
   * @param {Stopwatch} stopwatch
   */
  #watchWallClock(stopwatch) {
    let originEpochMs = stopwatch.getOriginEpochMs();
    this.#clockTimer = setInterval(() => {
      if (Math.abs(stopwatch.getOriginEpochMs() - originEpochMs) <= CLOCK_RESOLUTION_MS) return;
      originEpochMs = stopwatch.getOriginEpochMs();
      this.#listener.onClockStep();
    }, CLOCK_RESOLUTION_MS);
  }

  /** @param {number} displayedAtMs */
  #getInitialElapsedMs(displayedAtMs) {
    return computeResumedMs(this.#prompt, this.#delivery, this.#previous, displayedAtMs);
  }

  #getTimeToCutoffMs() {
    return (
      this.#cutoffUs / 1000 - (this.#display?.stopwatch.getElapsedMs() ?? this.#getInitialElapsedMs(performance.now()))
    );
  }

  #schedulePass() {
    if (!this.#isOpen || !this.#display) return;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(
      () => this.#passAtCutoff(),
      Math.max(0, this.#getTimeToCutoffMs() + INPUT_DISPATCH_GRACE_MS),
    );
  }

  /** @param {Answer | PassEvent} submission */
  #submit(submission) {
    this.close();
    this.submission = submission;
    this.#listener.onSubmit(submission);
  }
}

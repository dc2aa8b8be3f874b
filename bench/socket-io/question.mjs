import { createHash, randomBytes } from 'node:crypto';

/** Fairbuzz's default `max_link_delay_ms`: a baseline has no estimator and no pause handling. */
const ALLOWANCE_MS = 3000;
const TOLERANCE_US = 20_000;
const TOP_COUNT = 10;

/**
 * @typedef {{prompt: unknown, answer_window_ms?: number, min_reaction_ms?: number, correct_choices?: string[]}} QuestionBody
 * @typedef {{playerId: string, reactionUs: number, choice: string | null, reason: string | null, rank: number}} Answer
 * @typedef {{question: number, digest: string, winner: string | null, ranked_count: number}} RulingSummary
 */

/** @type {(text: string) => string} */
const computeSha256 = (text) => createHash('sha256').update(text).digest('hex');

/** Collects one question's answers and ranks them once every player has replied, or at a fixed deadline. */
export class Question {
  /** @type {Map<string, Answer>} */
  #answers = new Map();
  /** @type {Answer[]} */
  #ranking = [];
  /** @type {object[]} */
  #top = [];
  /** @type {RulingSummary | null} */
  #summary = null;
  /** @type {(() => void)[]} */
  #closeListeners = [];
  #openedAtMs = performance.now();
  #body;
  #awaitedIds;
  #deadlineTimer;

  /** @param {string} roomId @param {number} number @param {QuestionBody} body @param {string[]} playerIds @param {Set<string>} awayIds */
  constructor(roomId, number, body, playerIds, awayIds) {
    this.roomId = roomId;
    this.number = number;
    this.windowMs = body.answer_window_ms ?? 10_000;
    this.eligibleIds = new Set(playerIds);
    this.promptMessage = {
      type: 'prompt',
      question: number,
      stamp: randomBytes(16).toString('hex'),
      prompt: body.prompt,
      answer_window_ms: this.windowMs,
    };
    this.#body = body;
    this.undecidedIds = new Set(playerIds);
    this.#awaitedIds = new Set(playerIds.filter((id) => !awayIds.has(id)));
    this.#deadlineTimer = setTimeout(() => this.#closeQuestion(), this.windowMs + ALLOWANCE_MS);
  }

  /** @returns {boolean} */
  get isClosed() {
    return this.#summary !== null;
  }

  /** @param {() => void} listener Called at once if the question is already closed. */
  addCloseListener(listener) {
    if (this.isClosed) listener();
    else this.#closeListeners.push(listener);
  }

  /**
   * @param {string} playerId @param {number} reactionUs @param {string | null} choice
   * @returns {string | null} The refusal reason, or null for an accepted answer.
   */
  recordAnswer(playerId, reactionUs, choice) {
    const bound = this.#answers.get(playerId);
    if (bound) return bound.reactionUs === reactionUs ? bound.reason : 'conflicting_retry';
    if (!this.eligibleIds.has(playerId)) return 'not_eligible';
    if (!this.undecidedIds.has(playerId)) return 'already_passed';
    if (this.isClosed) return 'late';
    const reason = this.#findBindingRefusal(reactionUs);
    this.#answers.set(playerId, { playerId, reactionUs, choice, reason, rank: 0 });
    return reason;
  }

  /** @param {string} playerId A player who answered, passed or left. */
  stopAwaitingPlayer(playerId) {
    if (this.isClosed) return;
    this.undecidedIds.delete(playerId);
    if (this.#awaitedIds.delete(playerId) && this.#awaitedIds.size === 0) this.#closeQuestion();
  }

  /** @param {string} playerId @returns {object} */
  buildRulingMessage(playerId) {
    const answer = this.#answers.get(playerId);
    /** @type {object} */
    let you = { status: 'no_answer' };
    if (answer?.reason) you = { status: 'refused', reason: answer.reason };
    else if (answer) you = { status: 'ranked', rank: answer.rank, reaction_us: answer.reactionUs };
    return { type: 'ruling', ...this.#summary, top: this.#top, you };
  }

  /** @param {number} offset @param {number} limit @returns {object} */
  buildRulingPage(offset, limit) {
    const ranking = this.#ranking.slice(offset, offset + limit).map((answer) => ({
      rank: answer.rank,
      player_id: answer.playerId,
      reaction_us: answer.reactionUs,
      choice: answer.choice,
      correct: this.#isCorrect(answer),
      flags: [],
    }));
    return { room_id: this.roomId, ...this.#summary, cutoff_us: this.windowMs * 1000, ranking };
  }

  /** @param {Answer} answer @returns {boolean | null} */
  #isCorrect(answer) {
    return this.#body.correct_choices?.some((choice) => choice === answer.choice) ?? null;
  }

  /** @param {number} reactionUs @returns {string | null} */
  #findBindingRefusal(reactionUs) {
    const roundTripUs = (performance.now() - this.#openedAtMs) * 1000;
    if (reactionUs > roundTripUs * 1.001 + TOLERANCE_US) return 'exceeds_round_trip';
    if (reactionUs > this.windowMs * 1000) return 'window_expired';
    return reactionUs < (this.#body.min_reaction_ms ?? 100) * 1000 ? 'false_start' : null;
  }

  #closeQuestion() {
    clearTimeout(this.#deadlineTimer);
    /** @type {(answer: Answer) => string} */
    const computeTieHash = (answer) => computeSha256(`${this.roomId}:${this.number}:${answer.playerId}`);
    this.#ranking = [...this.#answers.values()]
      .filter((answer) => !answer.reason)
      .sort(
        (left, right) => left.reactionUs - right.reactionUs || (computeTieHash(left) < computeTieHash(right) ? -1 : 1),
      );
    this.#ranking.forEach((answer, index) => (answer.rank = index + 1));
    this.#top = this.#ranking
      .slice(0, TOP_COUNT)
      .map((answer) => ({ rank: answer.rank, player_id: answer.playerId, reaction_us: answer.reactionUs }));
    this.#summary = {
      question: this.number,
      digest: computeSha256(JSON.stringify([this.roomId, this.number, this.#ranking])),
      winner: this.#ranking.find((answer) => this.#isCorrect(answer) ?? true)?.playerId ?? null,
      ranked_count: this.#ranking.length,
    };
    for (const listener of this.#closeListeners.splice(0)) listener();
  }
}

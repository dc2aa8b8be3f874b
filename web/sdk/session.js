import { ConnectionPool } from './connection-pool.js';
import { MediaPresenter } from './media-presenter.js';
import { Outbox } from './outbox.js';
import { generateSessionId, isPageHidden, runWhenActivated } from './platform.js';
import { listEarlierDeliveries, PromptCheckpoint } from './prompt-checkpoint.js';
import { Round } from './round.js';
import { updateSummary } from './round-summary.js';
import { isLastSessionActive, isSpectatorToken, mayHaveSeat, recordSessionStart, SeatStore } from './seat-store.js';
/** @import { Connection } from './connection.js' */
/** @import { ConnectionState, FinalState, StandbyMode } from './connection-pool.js' */
/** @import { EndpointList } from './endpoint-list.js' */
/** @import { PreloadStatus } from './media-loader.js' */
/** @import { MediaEvent } from './media-presenter.js' */
/** @import { PassEvent } from './round.js' */
/** @import { RoundSummary } from './round-summary.js' */
/** @import * as Messages from './messages.js' */

/**
 * @typedef {object} SessionOptions
 * @property {EndpointList} endpoints
 * @property {StandbyMode} standby
 * @property {() => string} getToken
 * @property {<Name extends keyof PlayerEvents>(name: Name, payload: PlayerEvents[Name]) => void} emitEvent
 */

/**
 * Event names and payloads.
 * @typedef {object} PlayerEvents
 * @property {ConnectionState} state
 * @property {Messages.Welcome} welcome
 * @property {Messages.Prompt} prompt The listener must write the prompt to the DOM before it returns.
 * @property {PreloadStatus} preload
 * @property {MediaEvent} media The listener must add `element` to the DOM before it returns.
 * @property {Messages.Cutoff} cutoff
 * @property {Messages.Progress} progress
 * @property {Messages.Answer} answer
 * @property {PassEvent} pass
 * @property {Messages.Receipt} receipt
 * @property {Messages.Refusal} refusal
 * @property {Messages.Recap} recap A question from before this session. Its prompt or ruling follows, unless that is withheld.
 * @property {Messages.Ruling} ruling
 * @property {Messages.JudgedOutcome} judgement
 * @property {Messages.Standings} standings
 * @property {Messages.HostMessage} message The host's latest JSON value. `null` clears it.
 * @property {Messages.ProtocolError} error
 */

/** The protocol state that belongs to one `session_id`. */
export class Session {
  #sessionId = generateSessionId();
  #outbox = new Outbox((answer) => this.#pool.send(answer));
  #emitEvent;
  #media;
  /** @type {ConnectionPool} */
  #pool;
  /** @type {SeatStore | undefined} Set by the first welcome, except for a spectator, who has no seat. */
  #store;
  /** @type {PromptCheckpoint | undefined} A spectator has none. */
  #checkpoint;
  #isBehindNewerTab;
  #isWelcomed = false;
  /** @type {Round | undefined} */
  round;
  /** @type {RoundSummary | undefined} */
  summary;
  #lastRuledQuestion = 0;
  #messageRevision = 0;
  /** @type {{json: string, connection: Connection} | undefined} */
  #lastProgress;
  /** The earliest question whose ruling concerns this session, or 0 before any prompt or ruling. */
  #firstQuestion = 0;
  /** @type {Map<number, number>} The highest `judgement_count` of each judged question. */
  #judgementCounts = new Map();
  /** @type {Messages.Standings | undefined} */
  standings;
  /** @type {Map<string | undefined, Messages.Standings>} By `show_id`. */
  #lastStandings = new Map();
  /** @type {Set<string>} Never pruned, because a stalled connection can deliver frames of any age. */
  #emittedEventKeys = new Set();

  /** @param {SessionOptions} options */
  constructor({ endpoints, standby, getToken, emitEvent }) {
    this.#emitEvent = emitEvent;
    this.#media = new MediaPresenter(
      (name, payload) => {
        const startedAtMs = performance.now();
        emitEvent(name, payload);
        if (name === 'media') this.round?.excludeMediaRendering(startedAtMs);
      },
      (message) => this.#pool.send(message),
    );
    let readLaterStart = () => false;
    const hasLaterStart = () => readLaterStart();
    runWhenActivated(() => {
      if (!this.#pool?.isStopped) readLaterStart = recordSessionStart(getToken(), this.#sessionId);
    });
    this.#isBehindNewerTab = () => isPageHidden() && hasLaterStart() && isLastSessionActive(getToken());
    if (!isSpectatorToken(getToken())) this.#checkpoint = new PromptCheckpoint(this.#sessionId, hasLaterStart);
    this.#pool = new ConnectionPool(
      endpoints,
      standby,
      {
        createJoin: () => ({
          type: 'join',
          token: getToken(),
          session_id: this.#sessionId,
          explicit_leave: true,
          accepts_timeouts: true,
        }),
        isReplaced: () => this.#store?.isReplaced() ?? hasLaterStart(),
        isSettled: () => this.#outbox.isEmpty() && (this.round?.question ?? 0) <= this.#lastRuledQuestion,
        onMessage: (message, connection) => this.#handleMessage(message, connection),
        onPromotion: () => this.#resendSubmissions(),
        onStateChange: (state) => this.#handleStateChange(state),
      },
      mayHaveSeat(getToken()),
    );
  }

  /** @returns {ConnectionState} */
  get state() {
    return this.#pool.state;
  }

  get closeReason() {
    return this.#pool.closeReason;
  }

  get isStopped() {
    return this.#pool.isStopped;
  }

  /** @param {FinalState} state */
  stop(state) {
    this.#pool.stop(state);
  }

  /** @param {ConnectionState} state */
  #handleStateChange(state) {
    if (this.isStopped) {
      this.round?.close();
      this.#media.stop();
      this.#outbox.clear();
      this.#store?.releaseSession();
      this.#checkpoint?.stop();
    }
    this.#emitEvent('state', state);
  }

  /**
   * @param {Messages.ServerMessage} message
   * @param {Connection} connection
   */
  #handleMessage(message, connection) {
    switch (message.type) {
      case 'welcome':
        this.#handleWelcome(message);
        break;
      case 'prompt':
        this.#handlePrompt(message, connection);
        break;
      case 'media':
        this.#media.preloadFiles(message);
        break;
      case 'message':
        if (message.revision <= this.#messageRevision) break;
        this.#messageRevision = message.revision;
        this.#emitEvent('message', message);
        break;
      case 'recap':
        this.#handleRecap(message);
        break;
      case 'outcome':
        this.#handleJudgement(message);
        break;
      case 'standings':
        this.#handleStandings(message);
        break;
      case 'cutoff':
        if (this.#findRound(message.question)?.lowerCutoff(message.cutoff_us)) this.#emitEvent('cutoff', message);
        break;
      case 'progress':
        this.#handleProgress(message, connection);
        break;
      case 'receipt':
      case 'refusal':
        this.#outbox.acknowledge(message.question);
        this.#store?.recordReply(message.question);
        this.#handleDecision(message);
        break;
      case 'ruling':
        this.#firstQuestion ||= message.question;
        // A later connection replays rulings from before the session, which would follow their own judgements.
        if (message.question < this.#firstQuestion) break;
        this.#media.endQuestion(message.question);
        this.#lastRuledQuestion = Math.max(this.#lastRuledQuestion, message.question);
        this.#handleDecision(message);
        break;
      case 'error':
        this.#outbox.clear();
        this.#emitEvent('error', message);
        break;
    }
  }

  /** @param {Messages.Welcome} welcome */
  #handleWelcome(welcome) {
    this.#outbox.flush();
    if (this.#isWelcomed) return;
    this.#isWelcomed = true;
    if (welcome.role !== 'spectator') this.#store = new SeatStore(welcome, this.#sessionId);
    // After a restart of the whole cluster, a new session gets no prompt that would trigger the resend.
    const saved = this.#store?.loadRound();
    if (saved?.submission?.type === 'answer' && !saved.hasReply) this.#outbox.add(saved.submission);
    this.#emitEvent('welcome', welcome);
  }

  #resendSubmissions() {
    this.#outbox.flush();
    const { question = 0, submission } = this.round ?? {};
    if (submission?.type === 'pass' && question > this.#lastRuledQuestion) this.#pool.send({ type: 'pass', question });
  }

  /** @param {Messages.Recap} recap */
  #handleRecap(recap) {
    const isNew = recap.question > (this.summary?.question ?? 0);
    this.summary = updateSummary(this.summary, recap);
    const submission = this.#store?.loadRound()?.submission;
    if (submission && !this.round) this.summary = updateSummary(this.summary, submission);
    if (isNew) this.#emitEvent('recap', recap);
  }

  /**
   * One connection repeats a frame while the wait's clock is stopped. The same frame on another one is a copy.
   * @param {Messages.Progress} progress
   * @param {Connection} connection
   */
  #handleProgress(progress, connection) {
    if (progress.question <= this.#lastRuledQuestion || progress.question < (this.round?.question ?? 0)) return;
    const json = JSON.stringify(progress);
    if (json === this.#lastProgress?.json && connection !== this.#lastProgress.connection) return;
    this.#lastProgress = { json, connection };
    this.#emitEvent('progress', progress);
  }

  /** @param {Messages.JudgedOutcome} judgement */
  #handleJudgement(judgement) {
    if (judgement.judgement_count <= (this.#judgementCounts.get(judgement.question) ?? 0)) return;
    this.#judgementCounts.set(judgement.question, judgement.judgement_count);
    this.#emitEvent('judgement', judgement);
  }

  /** @param {Messages.Standings} standings */
  #handleStandings(standings) {
    const last = this.#lastStandings.get(standings.show_id);
    if (last && (standings.question - last.question || standings.judgement_count - last.judgement_count) <= 0) return;
    this.#lastStandings.set(standings.show_id, standings);
    this.standings = standings;
    this.#emitEvent('standings', standings);
  }

  /**
   * @param {Messages.Prompt} prompt
   * @param {Connection} connection
   */
  #handlePrompt(prompt, { joinStopwatch }) {
    const { question } = prompt;
    this.#firstQuestion ||= Math.max(1, question - 1);
    if (question <= Math.max(this.#lastRuledQuestion, this.round?.question ?? 0)) {
      const submission = this.#findRound(question)?.submission;
      if (submission) this.#pool.send(submission.type === 'pass' ? { type: 'pass', question } : submission);
      return;
    }
    this.round?.close();
    // The player is watching a newer tab connect, so this one must neither start the time nor pass.
    if (this.#isBehindNewerTab()) {
      this.#pool.suspendConnections(this.#isBehindNewerTab);
      return;
    }
    const delivery = { earlierDeliveries: listEarlierDeliveries(prompt), joinStopwatch };
    const round = new Round(prompt, delivery, this.#store?.loadRound(), {
      onDisplay: () => {
        this.#pool.send({ type: 'displayed', question });
        this.#saveOrigin(round);
      },
      onClockStep: () => this.#saveOrigin(round),
      onSubmit: (submission) => {
        if (submission.type === 'answer') this.#outbox.add(submission);
        else this.#pool.send({ type: 'pass', question });
        this.#store?.saveRound(round.createSnapshot());
        this.summary = updateSummary(this.summary, submission);
        this.#emitEvent(submission.type, submission);
      },
    });
    this.round = round;
    this.#checkpoint?.recordRound(round.createArrivalSnapshot());
    this.summary = updateSummary(this.summary, prompt);
    const mediaDisplay = this.#media.presentMedia(prompt);
    // A sound that a hidden tab has played counts as a display.
    mediaDisplay?.then((displayedAtMs) => {
      if (displayedAtMs !== undefined) this.#checkpoint?.recordPresentation(question);
    });
    this.#emitEvent('prompt', prompt);
    round.start(mediaDisplay);
  }

  /** @param {Round} round Must have been displayed. */
  #saveOrigin(round) {
    const snapshot = round.createSnapshot();
    this.#store?.saveRound(snapshot);
    this.#checkpoint?.recordRound(snapshot);
  }

  /**
   * Closes the round, which another session may have answered, and emits `message` unless it is a duplicate.
   * @param {Messages.Receipt | Messages.Refusal | Messages.Ruling} message
   */
  #handleDecision(message) {
    this.#findRound(message.question)?.close();
    const key = `${message.type}:${message.question}`;
    if (this.#emittedEventKeys.has(key)) return;
    this.#emittedEventKeys.add(key);
    this.summary = updateSummary(this.summary, message);
    this.#emitEvent(message.type, message);
  }

  /** @param {number} question */
  #findRound(question) {
    return this.round?.question === question ? this.round : undefined;
  }
}

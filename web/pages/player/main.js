import { joinRoom } from '../../sdk/index.js';
import { getElement, setText } from '../shared/dom.js';
import { CorrectionsView } from './corrections-view.js';
import { discardToken, obtainToken } from './join-form.js';
import { addMediaListeners } from './media-view.js';
import { showMessage } from './message-view.js';
import {
  describeConnection,
  describeOpenRound,
  describeRefusal,
  describeResult,
  describeWait,
  isClosed,
  UNREACHABLE_NOTICE,
} from './notices.js';
import { QuestionView } from './question-view.js';
import { hideRanking, showRanking } from './ranking-view.js';
import { applyJudgement } from './result.js';
import { showStandings } from './standings-view.js';
import { fitToViewport, watchViewport } from './viewport.js';
/** @import { ConnectionState, JudgedOutcome, Player, Progress, RefusalReason, Ruling, Standings } from '../../sdk/index.js' */
/** @import { Notice } from './notices.js' */

/** A result that is replaced sooner than this counts as unread. */
const MIN_READING_MS = 2000;
/** Covers a hung first endpoint and then a join on a 900 ms link. */
const JOIN_NOTICE_DELAY_MS = 10_000;
/** A recap's prompt or ruling follows within this time, unless the ruling is withheld. */
const RECAP_DELAY_MS = 200;

/** @type {{question: number, updatedAtMs?: number, hasReceipt?: boolean, progress?: Progress, ruling?: Ruling, judgement?: JudgedOutcome, refusalReason?: RefusalReason}} */
let displayed = { question: 0 };
let playerId = '';
let isSpectator = false;

history.scrollRestoration = 'manual';
addEventListener('hashchange', () => location.reload());
const parameters = new URLSearchParams(location.hash.slice(1));
const hasJoinForm = location.hash === '' || parameters.has('code');
const token = hasJoinForm ? await obtainToken(parameters.get('code') ?? '') : parameters.get('token');
if (token) {
  const endpoint = new URL('v1/play', location.href).href.replace(/^http/, 'ws');
  addListeners(joinRoom({ token, endpoints: [endpoint] }));
} else {
  showConnectionState('unauthorized');
}

/** @param {Player} player */
function addListeners(player) {
  const view = new QuestionView(player);
  const corrections = new CorrectionsView();
  addMediaListeners(player);
  watchViewport();

  /**
   * A reply or judgement can arrive when the next question is already displayed.
   * @param {number} question
   * @param {Partial<typeof displayed>} [changes]
   */
  function updateRound(question, changes) {
    if (question !== displayed.question) return;
    const refusalReason = player.getRound(question)?.refusalReason;
    displayed = { ...displayed, ...changes, refusalReason, updatedAtMs: performance.now() };
    showRound(player, view);
  }

  /** @param {Ruling} ruling */
  function listOwnResult(ruling) {
    const result = applyJudgement(ruling, undefined, playerId);
    const round = player.getRound(ruling.question);
    if (result.voided || result.winner === playerId || ruling.you.status === 'refused') {
      corrections.showOwnResult(ruling.question, describeResult(result, round, playerId));
    }
  }

  /**
   * After a reconnect, the next question follows a replayed result at once.
   * @param {number} question
   */
  function replaceQuestion(question) {
    const { ruling, judgement, refusalReason, updatedAtMs = -Infinity } = displayed;
    if (ruling && (document.hidden || performance.now() - updatedAtMs < MIN_READING_MS)) {
      if (judgement) {
        corrections.recordRuling(ruling);
        corrections.showJudgement(judgement, playerId);
      }
      listOwnResult(ruling);
      if (refusalReason) corrections.showOwnResult(ruling.question, describeRefusal(refusalReason));
      const { winner } = judgement ?? ruling;
      if (winner !== null && winner !== playerId) corrections.showUnreadWinner(ruling.question, winner);
    }
    displayed = { question };
  }

  let joinNoticeTimer = setTimeout(showUnreachable, JOIN_NOTICE_DELAY_MS);
  let wasConnected = false;
  /** @type {Standings | undefined} Those of the room's own questions. */
  let roomStandings;
  let isHugeGame = false;
  player.on('state', (state) => {
    clearTimeout(joinNoticeTimer);
    if (state === 'connecting') joinNoticeTimer = setTimeout(showUnreachable, JOIN_NOTICE_DELAY_MS);
    // Neither an ended session nor a reconnect to a closed room gets further judgements.
    const hasFinalOutcomes = wasConnected && player.closeReason === 'room_closed';
    wasConnected = state === 'connected';
    if (hasFinalOutcomes) replaceQuestion(0);
    else if (describeConnection(state).detail) corrections.clearRows();
    if (describeConnection(state).detail) {
      // A show of rooms can continue after the close of one of them.
      const isFinal = roomStandings !== undefined || isHugeGame;
      showStandings(hasFinalOutcomes ? (roomStandings ?? player.standings) : undefined, playerId, isFinal);
    }
    if (state === 'unauthorized') discardToken();
    showConnectionState(state, player.closeReason);
  });
  player.on('welcome', (welcome) => {
    isSpectator = welcome.role === 'spectator';
    playerId = isSpectator ? '' : welcome.player_id;
    document.documentElement.classList.toggle('spectator', isSpectator);
    setText(getElement('player-id'), playerId || 'Fairbuzz');
    displayed = { question: 0 };
    view.showWaiting();
    showNotice({ title: '' });
  });
  player.on('prompt', (prompt) => {
    replaceQuestion(prompt.question);
    hideRanking();
    view.showPrompt(prompt);
    showRound(player, view);
    fitToViewport();
  });
  player.on('ruling', (ruling) => {
    const { question, show } = ruling;
    isHugeGame = show !== undefined && show.room_ranked_count === undefined;
    corrections.recordRuling(ruling);
    if (question < displayed.question) return listOwnResult(ruling);
    if (question > displayed.question) replaceQuestion(question);
    view.showRuledQuestion(question, player.getRound(question)?.prompt ?? 'Result');
    updateRound(question, { ruling });
  });
  player.on('recap', ({ question, prompt, choice }) => {
    setTimeout(() => {
      if (question <= displayed.question || document.body.dataset.phase === 'ended') return;
      replaceQuestion(question);
      hideRanking();
      view.showRuledQuestion(question, prompt);
      showNotice({ title: 'Waiting for the result' }, choice);
    }, RECAP_DELAY_MS);
  });
  player.on('cutoff', ({ cutoff_us }) => view.setCutoff(cutoff_us / 1000));
  player.on('progress', (progress) => {
    if (progress.question === displayed.question) {
      if (isClosed(progress)) view.stopCountdown();
      else view.setRemainingWait(progress.remaining_ms);
    }
    updateRound(progress.question, { progress });
  });
  player.on('answer', ({ question }) => updateRound(question));
  player.on('pass', ({ question }) => updateRound(question));
  player.on('refusal', ({ question, reason }) => {
    if (question < displayed.question) corrections.showOwnResult(question, describeRefusal(reason));
    updateRound(question);
  });
  player.on('receipt', ({ question }) => updateRound(question, { hasReceipt: true }));
  player.on('judgement', (judgement) => {
    if (judgement.question < displayed.question) corrections.showJudgement(judgement, playerId);
    else corrections.recordJudgement(judgement, playerId);
    updateRound(judgement.question, { judgement });
  });
  player.on('standings', (standings) => {
    if (!standings.show_id) roomStandings = standings;
    showStandings(standings, playerId, false);
  });
  player.on('message', ({ message }) => showMessage(message));
  player.on('error', () =>
    showNotice({ title: 'Something went wrong', detail: 'Reload this page to continue.', severity: 'failure' }),
  );
  getElement('rejoin').addEventListener('click', () => player.rejoin());
}

/**
 * @param {Player} player
 * @param {QuestionView} view
 */
function showRound(player, view) {
  const { question, hasReceipt = false, progress, ruling, judgement } = displayed;
  const round = player.getRound(question);
  if (ruling) {
    const result = applyJudgement(ruling, judgement, playerId);
    showNotice(describeResult(result, round, playerId), ruling.you.choice ?? round?.answer?.choice);
    showRanking(result, playerId, round?.prompt);
  } else if (round) {
    const notice = describeOpenRound(round, hasReceipt, progress);
    if (notice) view.disableControls(round);
    showNotice((isSpectator ? progress && describeWait(progress) : notice) ?? { title: '' });
  }
}

/**
 * @param {ConnectionState} state
 * @param {string} [closeReason]
 */
function showConnectionState(state, closeReason) {
  const notice = describeConnection(state, closeReason);
  setText(getElement('connection'), notice.title);
  getElement('connection').dataset.severity = notice.severity ?? '';
  getElement('rejoin').hidden = state !== 'replaced';
  if (notice.detail) {
    document.body.dataset.phase = 'ended';
    getElement('pass').hidden = true;
    hideRanking();
    showNotice(notice);
  }
}

function showUnreachable() {
  document.body.dataset.phase = 'unreachable';
  showNotice(UNREACHABLE_NOTICE);
}

/**
 * @param {Notice} notice
 * @param {string} [ownChoice]
 */
function showNotice({ title, detail, severity }, ownChoice) {
  setText(getElement('outcome-title'), title);
  getElement('outcome-title').dataset.severity = severity ?? '';
  setText(getElement('outcome-detail'), detail);
  setText(getElement('own-choice'), ownChoice);
  getElement('own-answer').hidden = !ownChoice;
}

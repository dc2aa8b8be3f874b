import { joinRoom } from '../../sdk/index.js';
import { getElement, setText } from '../shared/dom.js';
import { CorrectionsView } from './corrections-view.js';
import { addMediaListeners } from './media-view.js';
import {
  describeConnection,
  describeOpenRound,
  describeRefusal,
  describeResult,
  describeWait,
  UNREACHABLE_NOTICE,
} from './notices.js';
import { QuestionView } from './question-view.js';
import { hideRanking, showRanking } from './ranking-view.js';
/** @import { ConnectionState, JudgedOutcome, Player, Progress, RefusalReason, Ruling } from '../../sdk/index.js' */
/** @import { Notice } from './notices.js' */

/** A result that is replaced sooner than this counts as unread. */
const MIN_READING_MS = 2000;
/** Covers a hung first endpoint and then a join on a 900 ms link. */
const JOIN_NOTICE_DELAY_MS = 10_000;

/** @type {{question: number, updatedAtMs?: number, hasReceipt?: boolean, progress?: Progress, ruling?: Ruling, judgement?: JudgedOutcome, refusalReason?: RefusalReason}} */
let displayed = { question: 0 };
let playerId = '';
let isSpectator = false;

history.scrollRestoration = 'manual';
addEventListener('hashchange', () => location.reload());
const token = new URLSearchParams(location.hash.slice(1)).get('token');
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
    const result = applyJudgement(ruling, undefined);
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
        corrections.recordResult(ruling);
        corrections.showJudgement(judgement, playerId);
        corrections.recordResult(judgement);
      }
      listOwnResult(ruling);
      if (refusalReason) corrections.showOwnResult(ruling.question, describeRefusal(refusalReason));
    }
    displayed = { question };
  }

  let joinNoticeTimer = setTimeout(showUnreachable, JOIN_NOTICE_DELAY_MS);
  let wasConnected = false;
  player.on('state', (state) => {
    clearTimeout(joinNoticeTimer);
    if (state === 'connecting') joinNoticeTimer = setTimeout(showUnreachable, JOIN_NOTICE_DELAY_MS);
    // Neither an ended session nor a reconnect to a closed room gets further judgements.
    const hasFinalOutcomes = wasConnected && player.closeReason === 'room_closed';
    wasConnected = state === 'connected';
    if (hasFinalOutcomes) replaceQuestion(0);
    else if (describeConnection(state).detail) corrections.clearRows();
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
    view.fitToViewport();
  });
  player.on('ruling', (ruling) => {
    const { question } = ruling;
    corrections.recordResult(ruling);
    if (question < displayed.question) return listOwnResult(ruling);
    if (question > displayed.question) replaceQuestion(question);
    view.showRuledQuestion(question, player.getRound(question)?.prompt ?? 'Result');
    updateRound(question, { ruling });
  });
  player.on('cutoff', ({ cutoff_us }) => view.setCutoff(cutoff_us / 1000));
  player.on('progress', (progress) => {
    if (progress.question === displayed.question) view.setRemainingWait(progress.remaining_ms);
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
    corrections.recordResult(judgement);
    updateRound(judgement.question, { judgement });
  });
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
    const result = applyJudgement(ruling, judgement);
    showNotice(describeResult(result, round, playerId), ruling.you.choice ?? round?.answer?.choice);
    showRanking(result, playerId);
  } else if (round) {
    const notice = describeOpenRound(round, hasReceipt, progress);
    if (notice) view.disableControls(round);
    showNotice((isSpectator ? progress && describeWait(progress) : notice) ?? { title: '' });
  }
}

/**
 * @param {Ruling} ruling
 * @param {JudgedOutcome | undefined} judgement
 * @returns {import('./notices.js').Result}
 */
function applyJudgement(ruling, judgement) {
  const { winner, winner_entry } = judgement ?? ruling;
  const voided = judgement?.voided || ruling.close_reason === 'voided';
  return { ...ruling, winner, winner_entry, voided, disqualified: judgement?.disqualified ?? [] };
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

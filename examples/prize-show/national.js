// Plays a national show: a wrong answer eliminates, and the fastest correct answer to the last question wins the jackpot.
import { setTimeout as sleep } from 'node:timers/promises';
import { verifyShowCertificate } from '@fairbuzz/host-client';
import { findOrCreateShow, inviteAudience } from './audience.js';
import { startBackend } from './backend.js';
import {
  applyRejection,
  createReview,
  listBanConcerns,
  listConcerns,
  listEliminationConcerns,
  listQualificationConcerns,
} from './reviews.js';
import { waitUntil } from './rooms.js';
/** @import { QuestionBody } from '@fairbuzz/host-client' */

/** The default `max_link_delay_ms` plus a reconnect allowance. Closing the show drops the answers that are in flight. */
const LATE_ANSWER_WAIT_MS = 11_200;

/**
 * `reveal_delay_ms` stands in for a presenter, and a question's `extra_players` for extra lives.
 * @typedef {import('./audience.js').Audience & {prize_cents: number, reveal_delay_ms: number,
 *   questions: (QuestionBody & {extra_players?: string[]})[]}} NationalShow
 */

const backend = await startBackend('national.js');
const { host, ledger, reviewQueue, keySet } = backend;
/** @type {NationalShow} */
const plan = backend.show;
const finalQuestion = plan.questions.length;

const showId = await findOrCreateShow(backend, plan);
if (!ledger.paidRoomIds.has(showId)) {
  const { last_question, closed } = await host.shows.getShow(showId);
  if (last_question === 0) await inviteAudience(backend, plan, showId);
  if (!closed) {
    await playQuestions();
    await closeAfterReview();
  }
  await payJackpot();
}

/** Every call is idempotent, so a restarted backend repeats them. */
async function playQuestions() {
  for (const [index, body] of plan.questions.entries()) {
    const question = index + 1;
    const elimination = index > 0 && { survivors_of: index };
    await host.shows.openQuestion(showId, question, { ...body, ...elimination, publish: 'on_release' });
    const { winner, correct_count, choice_counts } = await host.shows.waitForRuling(showId, question, { limit: 1 });
    console.log(JSON.stringify({ question, winner, correct_count, choice_counts })); // Only the presenter knows this yet.
    if ((await host.shows.getQuestion(showId, question)).state === 'published') continue;
    await sleep(plan.reveal_delay_ms);
    await host.shows.releaseRuling(showId, question);
    if (question < finalQuestion) await sleep(plan.reveal_delay_ms); // The players read the result.
  }
}

async function closeAfterReview() {
  const { close_reason } = await host.shows.getOutcome(showId, finalQuestion);
  if (close_reason !== 'all_responded') await sleep(LATE_ANSWER_WAIT_MS);
  await waitUntil(async () => {
    const review = await findReview();
    const decision = review ? reviewQueue.requestDecision(review) : 'approve';
    if (review && decision === 'reject') await applyRejection(host.shows, review);
    return decision === 'approve';
  });
  await host.shows.closeShow(showId);
}

/** Checks again, because somebody else may have closed the show, or a late answer may have followed the review. */
async function payJackpot() {
  const review = await findReview();
  if (review) await waitUntil(() => reviewQueue.requestDecision(review) !== undefined);
  const certificate = (await host.shows.getCertificate(showId, finalQuestion)) ?? '';
  const questionId = { room_id: showId, show_id: showId, question: finalQuestion };
  const { winner } = await verifyShowCertificate(certificate, keySet, questionId);
  const isPaid = winner !== null && (!review || reviewQueue.requestDecision(review) === 'approve');
  const payout = { ...questionId, player_id: `${winner}`, amount_cents: plan.prize_cents, review, certificate };
  ledger.commitTransaction({ paidRoomIds: [showId], payouts: isPaid ? [payout] : [] });
  console.log(JSON.stringify({ paid: isPaid ? winner : null }));
}

/** Returns the review that the current outcome of the last question needs, if any. */
async function findReview() {
  const outcome = await host.shows.getOutcome(showId, finalQuestion);
  const concerns = [...listConcerns(outcome, false), ...(await listBanConcerns(host, outcome))];
  if (outcome.winner !== null) {
    const qualifiers = await Promise.all(
      plan.questions.slice(0, -1).map((_, index) => host.shows.getOutcome(showId, index + 1)),
    );
    concerns.push(
      ...listQualificationConcerns(qualifiers, outcome.winner, []),
      ...qualifiers.flatMap(listEliminationConcerns),
    );
  }
  if (concerns.length === 0) return undefined;
  return createReview({ room_id: showId, question: finalQuestion, player_id: outcome.winner, concerns });
}

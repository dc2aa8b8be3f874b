import { createHash } from 'node:crypto';
import { existsSync, mkdirSync, readFileSync, renameSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
/** @import { HostClient, Outcome, ShowOutcome } from '@fairbuzz/host-client' */

/**
 * A win or a qualification that a person must check. `review_id` hashes the other fields, so a new concern needs a new decision.
 * `player_id` is null if nobody won, but a late answer would have.
 * @typedef {{review_id: string, room_id: string, question: number, player_id: string | null, concerns: string[]}} Review
 */

/**
 * Returns a review for each doubtful outcome of a room's ruled questions.
 * @param {HostClient} host
 * @param {string} roomId
 * @returns {Promise<Review[]>}
 */
export async function listReviews(host, roomId) {
  const bannedIds = await listBannedIds(host, roomId);
  /** @type {Outcome[]} */
  const outcomes = [];
  const qualifiers = [];
  const reviews = [];
  for await (const { question, body, outcome } of host.listQuestions(roomId)) {
    if (!outcome) continue;
    if (body?.allowed_players) qualifiers.push(...outcomes.slice(-1));
    outcomes.push(outcome);
    const concerns = listConcerns(outcome, bannedIds.has(outcome.winner));
    if (outcome.winner && body?.allowed_players)
      concerns.push(
        ...listQualificationConcerns(outcomes.slice(0, -1), outcome.winner, body.allowed_players),
        ...qualifiers.flatMap(listEliminationConcerns),
      );
    if (concerns.length > 0)
      reviews.push(createReview({ room_id: roomId, question, player_id: outcome.winner, concerns }));
  }
  return reviews;
}

/**
 * @param {Omit<Review, 'review_id'>} subject
 * @returns {Review}
 */
export function createReview(subject) {
  return { review_id: createHash('sha256').update(JSON.stringify(subject)).digest('hex').slice(0, 16), ...subject };
}

/**
 * @param {HostClient} host
 * @param {string} roomId
 */
export async function listBannedIds(host, roomId) {
  const bannedIds = new Set();
  for await (const player of host.listPlayers(roomId))
    if (player.presence === 'banned') bannedIds.add(player.player_id);
  return bannedIds;
}

/**
 * A huge game has no list of bans, so a person must check each of its winners.
 * @param {HostClient} host
 * @param {ShowOutcome} outcome
 */
export async function listBanConcerns(host, { winner, winner_entry }) {
  if (winner === null) return [];
  if (winner_entry?.room_id === undefined) return ['bans_unknown'];
  try {
    return (await listBannedIds(host, winner_entry.room_id)).has(winner) ? ['banned'] : [];
  } catch (error) {
    // The room is deleted, or missing from a restored backup.
    if (/** @type {{status?: number}} */ (error).status === 410) return ['bans_unknown'];
    throw error;
  }
}

/**
 * A judgement or a late answer can show afterward that `allowedIds` were the wrong finalists.
 * @param {(Outcome | ShowOutcome)[]} earlierOutcomes
 * @param {string} winnerId
 * @param {string[]} allowedIds
 */
export function listQualificationConcerns(earlierOutcomes, winnerId, allowedIds) {
  return earlierOutcomes.flatMap(({ question, judgements, late_winners = [] }) => [
    ...(judgements.some(({ player_id }) => player_id === winnerId) ? [`disqualified_from:${question}`] : []),
    ...judgements.filter(({ kind }) => kind === 'regrade').map(({ sequence }) => `regraded:${question}:${sequence}`),
    ...late_winners
      .filter(({ player_id }) => !allowedIds.includes(player_id))
      .map(({ player_id }) => `eliminated_late_winner:${player_id}`),
  ]);
}

/**
 * A question may have eliminated players wrongly if it was voided afterward, or closed without every answer.
 * @param {Outcome | ShowOutcome} qualifier
 */
export function listEliminationConcerns(qualifier) {
  if (qualifier.voided) return [`qualifier_voided:${qualifier.question}`];
  return mayLackAnswers(qualifier) ? [`qualifier_incomplete:${qualifier.question}`] : [];
}

/**
 * Returns whether an outage or an early close may have kept answers out of the ranking.
 * @param {Outcome | ShowOutcome} outcome
 */
export function mayLackAnswers({ close_reason, missing_count }) {
  if (close_reason === 'unconfirmed' || close_reason === 'time_limit') return true;
  return close_reason === 'closed_by_host' && missing_count !== 0;
}

/**
 * A concern is no proof: a failover flags honest players too.
 * @param {Outcome | ShowOutcome} outcome
 * @param {boolean} isWinnerBanned
 */
export function listConcerns(outcome, isWinnerBanned) {
  const lateWinners = (outcome.late_winners ?? []).map(({ player_id }) => `late_winner:${player_id}`);
  if (outcome.winner === null) return outcome.voided ? [] : lateWinners;
  return [
    ...outcome.winner_flags,
    ...(outcome.winner_verified ? [] : ['unverified']),
    ...(isWinnerBanned ? ['banned'] : []),
    ...(outcome.judgements_may_be_missing ? ['judgements_may_be_missing'] : []),
    ...lateWinners,
  ];
}

/**
 * Disqualifies a rejected player, so that the next one is checked in turn, or voids a question that wrongly has no winner.
 * @param {HostClient | HostClient['shows']} client
 * @param {Review} review
 */
export async function applyRejection(client, { room_id, question, player_id }) {
  if (player_id === null) await client.voidQuestion(room_id, question, 'Rejected in review');
  else await client.disqualifyPlayer(room_id, question, player_id, 'Rejected in review');
}

/** Stands in for a moderators' work queue. Each review is one file, and its decision another. */
export class ReviewQueue {
  #directory;
  #announcedIds = new Set();

  /** @param {string} stateDirectory */
  constructor(stateDirectory) {
    this.#directory = join(stateDirectory, 'reviews');
  }

  /**
   * Queues `review` unless it is decided.
   * @param {Review} review
   * @returns {string | undefined} `approve` or `reject`, once decided.
   */
  requestDecision(review) {
    const decision = this.#readDecision(review.review_id);
    if (!decision && !this.#announcedIds.has(review.review_id)) {
      this.#announcedIds.add(review.review_id);
      mkdirSync(this.#directory, { recursive: true });
      replaceFile(join(this.#directory, `${review.review_id}.json`), JSON.stringify(review));
      console.warn(`Held for review: ${JSON.stringify(review)}`);
    }
    return decision;
  }

  /**
   * @param {string} reviewId
   * @param {'approve' | 'reject'} decision
   */
  saveDecision(reviewId, decision) {
    if (!existsSync(join(this.#directory, `${reviewId}.json`)))
      throw new Error(`${this.#directory} has no review_id=${reviewId}`);
    const firstDecision = this.#readDecision(reviewId) ?? decision;
    if (firstDecision !== decision) throw new Error(`review_id=${reviewId} already has the decision ${firstDecision}`);
    replaceFile(join(this.#directory, `${reviewId}.decision`), decision);
  }

  /** @param {string} reviewId */
  #readDecision(reviewId) {
    const path = join(this.#directory, `${reviewId}.decision`);
    return existsSync(path) ? readFileSync(path, 'utf8') : undefined;
  }
}

/**
 * Replaces a file atomically.
 * @param {string} path
 * @param {string} text
 */
export function replaceFile(path, text) {
  writeFileSync(`${path}.tmp`, text, { flush: true });
  renameSync(`${path}.tmp`, path);
}

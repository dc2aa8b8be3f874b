import { createReview, listBannedIds, mayLackAnswers } from './reviews.js';
/** @import { HostClient } from '@fairbuzz/host-client' */

/**
 * Returns the players with the `count` fastest correct answers who are neither disqualified nor banned, or `undefined`
 * if the ruled question is void, or an outage or an early close may have cost it answers. As `allowed_players`, the
 * result also keeps out a player who skipped this question.
 * @param {HostClient} host
 * @param {string} roomId
 * @param {number} question
 * @param {number} count
 */
export async function selectQualifiers(host, roomId, question, count) {
  const outcome = await host.getOutcome(roomId, question);
  const { voided, judgements } = outcome;
  if (voided || mayLackAnswers(outcome)) return undefined;
  const omittedIds = new Set([...judgements.map(({ player_id }) => player_id), ...(await listBannedIds(host, roomId))]);
  const qualifierIds = [];
  // The accepted answers come first, by reaction time. Unlike a ranking, they include the successors past a cutoff.
  for await (const { player_id, status, correct } of host.listAnswers(roomId, question)) {
    if (qualifierIds.length === count || (status !== 'ranked' && status !== 'unranked')) break;
    if (correct !== false && !omittedIds.has(player_id)) qualifierIds.push(player_id);
  }
  return qualifierIds;
}

/**
 * Returns a review for each qualifier who is flagged, or past the cutoff, where only a winner's flags are complete.
 * `listReviews` covers the winner.
 * @param {HostClient} host
 * @param {string} roomId
 * @param {number} question
 * @param {string[]} qualifierIds
 */
export async function listRunnerUpReviews(host, roomId, question, qualifierIds) {
  const { winner } = await host.getOutcome(roomId, question);
  const remainingIds = new Set(qualifierIds.filter((playerId) => playerId !== winner));
  const reviews = [];
  for await (const { player_id, status, evidence } of host.listAnswers(roomId, question)) {
    if (remainingIds.size === 0) break;
    if (!remainingIds.delete(player_id)) continue;
    const concerns = [...evidence.flags, ...(status === 'unranked' ? ['unranked'] : [])];
    if (concerns.length > 0)
      reviews.push(createReview({ room_id: roomId, question, player_id, concerns: ['runner_up', ...concerns] }));
  }
  return reviews;
}

/** @import { HostClient } from '@fairbuzz/host-client' */

/**
 * Returns the players with the `count` fastest correct answers who are not disqualified, or `undefined` if the
 * question is void or ended at its time limit, when answers may be missing. As `allowed_players`, the result also keeps
 * out a player who skipped this question.
 * @param {HostClient} host
 * @param {string} roomId
 * @param {number} question
 * @param {number} count
 */
export async function selectQualifiers(host, roomId, question, count) {
  const { ranking } = await host.waitForRuling(roomId, question);
  const { voided, close_reason, judgements } = await host.getOutcome(roomId, question);
  if (voided || close_reason === 'time_limit') return undefined;
  const disqualifiedIds = new Set(judgements.map(({ player_id }) => player_id));
  return ranking
    .filter(({ player_id, correct }) => correct !== false && !disqualifiedIds.has(player_id))
    .slice(0, count)
    .map(({ player_id }) => player_id);
}

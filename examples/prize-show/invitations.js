/** @import { HostClient } from '@fairbuzz/host-client' */

/**
 * Returns whether one of `playerIds` has no seat, unless a moderator has banned or removed that player.
 * @param {HostClient} host
 * @param {string} roomId
 * @param {Set<string>} playerIds
 */
export async function isAwaitingJoin(host, roomId, playerIds) {
  for await (const { player_id, presence } of host.listPlayers(roomId)) {
    if (playerIds.has(player_id) && (presence === 'invited' || presence === 'left')) return true;
  }
  return false;
}

/**
 * Returns `playerIds`, or after a restart those of them whom no moderator has removed since their invitation.
 * @param {HostClient} host
 * @param {string} roomId
 * @param {string[]} playerIds At most 1,000, so that one request invites them all.
 */
export async function selectInvitees(host, roomId, playerIds) {
  const listedIds = new Set();
  for await (const { player_id } of host.listPlayers(roomId)) listedIds.add(player_id);
  const remainingIds = playerIds.filter((playerId) => listedIds.has(playerId));
  return remainingIds.length > 0 ? remainingIds : playerIds;
}

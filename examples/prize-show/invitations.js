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

/** @import { HostClient } from '@fairbuzz/host-client' */
/** @import { Ledger } from './ledger.js' */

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
 * Issues a token for each of `playerIds`. After a restart, it omits those whom a moderator has removed.
 * @param {HostClient} host
 * @param {string} roomId
 * @param {string[]} playerIds
 * @param {Ledger} ledger
 */
export async function issueInvitations(host, roomId, playerIds, ledger) {
  if (!ledger.invitedRoomIds.has(roomId)) {
    const grants = await host.createTokens(roomId, playerIds);
    ledger.commitTransaction({ invitedRoomId: roomId, paidRoomIds: [], payouts: [] });
    return grants;
  }
  const listedIds = new Set();
  for await (const { player_id } of host.listPlayers(roomId)) listedIds.add(player_id);
  const remainingIds = playerIds.filter((playerId) => listedIds.has(playerId));
  return host.createTokens(roomId, remainingIds);
}

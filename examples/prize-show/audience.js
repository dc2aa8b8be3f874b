// Creates a show, and invites its players.
import { waitUntil } from './rooms.js';

/**
 * A plan has `rooms`, each a list of player IDs, or else the `players` of one huge game.
 * @typedef {{id: string, lobby_ms: number, rooms?: string[][], players?: string[]}} Audience
 * @typedef {{host: import('@fairbuzz/host-client').HostClient, ledger: import('./ledger.js').Ledger}} Backend
 */

/**
 * A restore loses idempotency keys, so the ledger names the show.
 * @param {Backend} backend
 * @param {Audience} plan
 */
export async function findOrCreateShow({ host, ledger }, { id, rooms, players = [] }) {
  const savedShowId = ledger.roomIds.get(id)?.[0];
  if (savedShowId) return savedShowId;
  const creations = (rooms ?? []).map((_, index) => host.createRoom({ name: id, idempotency_key: `${id}:${index}` }));
  const roomIds = (await Promise.all(creations)).map(({ room_id }) => room_id);
  const audience = rooms ? { room_ids: roomIds } : { expected_players: players.length };
  const { show_id } = await host.shows.createShow({ name: id, idempotency_key: id, ...audience });
  ledger.commitTransaction({ showId: id, roomIds: [show_id, ...roomIds], paidRoomIds: [], payouts: [] });
  return show_id;
}

/**
 * A large audience is never complete, so the show starts after `lobby_ms` at the latest.
 * @param {Backend} backend
 * @param {Audience} plan
 * @param {string} showId
 */
export async function inviteAudience({ host, ledger }, plan, showId) {
  const roomIds = ledger.roomIds.get(plan.id)?.slice(1) ?? [];
  const grants = plan.rooms
    ? (
        await Promise.all(plan.rooms.map((playerIds, index) => host.createTokens(`${roomIds[index]}`, playerIds)))
      ).flat()
    : await host.shows.createTokens(showId, plan.players ?? []);
  for (const { player_id, token } of grants) {
    console.log(JSON.stringify({ player_id, join_url: `${host.url}/play#token=${token}` }));
  }
  const deadlineMs = performance.now() + plan.lobby_ms;
  await waitUntil(
    async () => performance.now() > deadlineMs || (await host.shows.getShow(showId)).player_count === grants.length,
  );
}

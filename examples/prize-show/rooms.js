import { setTimeout as sleep } from 'node:timers/promises';
import { ignoreDeletedRoom } from './payouts.js';
/** @import { HostClient, QuestionBody } from '@fairbuzz/host-client' */
/** @import { Ledger } from './ledger.js' */

const POLL_INTERVAL_MS = 1000;

/**
 * The optional fields stand in for a moderator's decisions after the ruling.
 * @typedef {{body: QuestionBody, void_reason?: string, disqualified?: string[], banned?: string[]}} QuestionPlan
 */

/** @typedef {{id: string, prize_cents: number, rooms: {players: string[], questions: QuestionPlan[]}[]}} Show */

/**
 * Plays all rooms, and deletes them once all are paid. Every call is idempotent, so a restarted backend repeats them.
 * @param {HostClient} host
 * @param {Show} show
 * @param {Ledger} ledger
 */
export async function runShow(host, show, ledger) {
  const results = await Promise.all(show.rooms.map((_, roomIndex) => playRoom(host, show, roomIndex)));
  const roomIds = results.filter((roomId) => roomId !== undefined);
  await waitUntil(() => roomIds.every((roomId) => ledger.paidRoomIds.has(roomId)));
  await Promise.all(roomIds.map((roomId) => host.deleteRoom(roomId)));
}

/**
 * @param {HostClient} host
 * @param {Show} show
 * @param {number} roomIndex
 * @returns {Promise<string | undefined>} The closed room's ID, or `undefined` if an earlier run deleted it.
 */
async function playRoom(host, show, roomIndex) {
  const { players, questions } = show.rooms[roomIndex];
  const room = await host
    .createRoom({ name: show.id, idempotency_key: `${show.id}:${roomIndex}` })
    .then(({ room_id }) => host.getRoom(room_id))
    .catch(ignoreDeletedRoom);
  if (!room) return undefined;
  const roomId = room.room_id;

  if (!room.closed) {
    if (room.last_question === 0) {
      for (const grant of await host.createTokens(roomId, players)) {
        const joinUrl = `${host.url}/play#token=${grant.token}`;
        console.log(JSON.stringify({ room_index: roomIndex, player_id: grant.player_id, join_url: joinUrl }));
      }
      await waitUntil(async () => (await host.getRoom(roomId)).player_count >= players.length);
    }
    for (const [index, plan] of questions.entries()) await playQuestion(host, roomId, index + 1, plan);
    await host.closeRoom(roomId);
  }
  return roomId;
}

/**
 * @param {HostClient} host
 * @param {string} roomId
 * @param {number} question
 * @param {QuestionPlan} plan
 */
async function playQuestion(host, roomId, question, { body, void_reason, disqualified = [], banned = [] }) {
  await host.openQuestion(roomId, question, body);
  await host.waitForRuling(roomId, question, { limit: 1 });
  if (void_reason) await host.voidQuestion(roomId, question, void_reason);
  for (const playerId of disqualified) await host.disqualifyPlayer(roomId, question, playerId, 'Broke the rules');
  for (const playerId of banned) await host.banPlayer(roomId, playerId, 'Broke the rules');
}

/** @param {() => boolean | Promise<boolean>} predicate */
async function waitUntil(predicate) {
  while (!(await predicate())) await sleep(POLL_INTERVAL_MS);
}

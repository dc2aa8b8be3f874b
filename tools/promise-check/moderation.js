// What a host does besides asking questions: judgements, bans, closing and deletion.
import { getQuestionPath } from './host.js';
import { sleep } from './time.js';

/** @import {Room} from './room.js' */
/** @import {Random} from './random.js' */

/** No player may receive this text. */
export const PRIVATE_REASON = 'private reason';
/** Exceeds the time to join on the slowest link. */
const JOIN_DURATION_MS = 4500;

/** Two hosts race to void the current question or to disqualify `playerId`. @param {Room} room @param {Random} random @param {string} playerId */
export async function judgeQuestion({ host, id, question }, random, playerId) {
  const route = random.drawBoolean(30) ? 'void' : `disqualifications/${encodeURIComponent(playerId)}`;
  const path = `${getQuestionPath(id, question)}/${route}`;
  await Promise.all([1, 2].map((index) => host.sendRequest('PUT', path, { reason: `${PRIVATE_REASON} ${index}` })));
}

/** Unbans `playerId`, and returns a function that delivers a ban from before that unban. @param {Room} room @param {string} playerId */
async function prepareStaleBan({ host, id }, playerId) {
  const { fencing_token } = await host.pollResource(`/v1/rooms/${id}/fencing-token`);
  const path = `/v1/rooms/${id}/bans/${playerId}`;
  await host.sendRequest('DELETE', path);
  return () => host.sendRequest('PUT', `${path}?fencing_token=${fencing_token}`, { reason: PRIVATE_REASON });
}

/** Plays a new room from its creation to its end, with a banned player who tries to return. @param {Room} room */
export async function playShortLivedRoom(room) {
  const { host, random } = room;
  await room.addPlayers(4);
  const roomPath = `/v1/rooms/${room.id}`;
  const sendStaleBan = await prepareStaleBan(room, room.players[1].device.grant.player_id);
  await sleep(JOIN_DURATION_MS);
  await room.playQuestion();
  await sendStaleBan();
  const [bannedPlayer] = room.players;
  await host.sendRequest('PUT', `${roomPath}/bans/${bannedPlayer.device.grant.player_id}`, { reason: PRIVATE_REASON });
  await room.playQuestion();
  bannedPlayer.reloadPage();
  await room.playQuestion();

  await host.sendRequest('POST', `${roomPath}/close`);
  await host.sendRequest('PUT', getQuestionPath(room.id, room.question + 1), { prompt: 'after the close' });
  await host.sendRequest('PUT', `${getQuestionPath(room.id, 1)}/void`, { reason: PRIVATE_REASON });
  room.players.forEach((player) => player.reloadPage());
  await sleep(500);
  room.players.forEach((player) => player.stop());
  if (random.drawBoolean(30)) return;
  await host.sendRequest('DELETE', roomPath);
  room.isDeleted = true;
  await readDeletedRoom(room);
}

/** @param {Room} room */
export function readDeletedRoom({ host, id }) {
  const paths = [
    `/v1/rooms/${id}`,
    ...['ruling', 'outcome', 'answers'].map((route) => `${getQuestionPath(id, 1)}/${route}`),
  ];
  return Promise.all(
    host.manifest.nodes.flatMap((node) => paths.map((path) => host.sendOnce('GET', path, undefined, node))),
  );
}

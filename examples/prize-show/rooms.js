import { setTimeout as sleep } from 'node:timers/promises';
import { selectQualifiers } from './knock-out.js';
import { ignoreErrorCode, settleHeldPayouts } from './payouts.js';
import { listReviews } from './reviews.js';
/** @import { HostClient, QuestionBody } from '@fairbuzz/host-client' */
/** @import { Ledger } from './ledger.js' */
/** @import { ReviewQueue } from './reviews.js' */

const POLL_INTERVAL_MS = 1000;
/** One player whose download fails must not stop the show. */
const PRELOAD_TIMEOUT_MS = 30_000;

/**
 * `picture` is a path from the show's file. The other optional fields stand in for a moderator's decisions after the
 * ruling. `rebound` means that the first to buzz answered wrongly, so that the next question is for the others.
 * After a question with `qualifier_count`, only that many of its fastest players may answer.
 * @typedef {{body: QuestionBody, void_reason?: string, disqualified?: string[], banned?: string[],
 *   rebound?: boolean, picture?: string, qualifier_count?: number}} QuestionPlan
 */

/**
 * @typedef {{id: string, prize_cents: number, cdn_port?: number,
 *   rooms: {players: string[], questions: QuestionPlan[]}[]}} Show
 */

/**
 * Plays all rooms, and deletes them once all are paid. Every call is idempotent, so a restarted backend repeats them.
 * @param {HostClient} host
 * @param {Show} show
 * @param {Ledger} ledger
 * @param {ReviewQueue} reviewQueue
 */
export async function runShow(host, show, ledger, reviewQueue) {
  const results = await Promise.all(
    show.rooms.map(async ({ players, questions }, roomIndex) => {
      const room = await host
        .createRoom({ name: show.id, idempotency_key: `${show.id}:${roomIndex}` })
        .then(({ room_id }) => host.getRoom(room_id))
        .catch(ignoreErrorCode('room_deleted'));
      if (room && !room.closed && !ledger.paidRoomIds.has(room.room_id)) {
        try {
          if (room.last_question === 0) await invitePlayers(host, room.room_id, roomIndex, players);
          if (room.last_question === 0) await announcePictures(host, room.room_id, questions);
          await playQuestions(host, room.room_id, questions);
          await waitUntil(() => applyDecisions(host, room.room_id, reviewQueue));
          await host.closeRoom(room.room_id);
        } catch (error) {
          ignoreErrorCode('room_closed')(error); // By a moderator or by retention.
        }
      }
      return room?.room_id;
    }),
  );
  const roomIds = results.filter((roomId) => roomId !== undefined);
  await waitUntil(() => {
    settleHeldPayouts(ledger, reviewQueue);
    return ledger.heldPayouts.size === 0 && roomIds.every((roomId) => ledger.paidRoomIds.has(roomId));
  });
  await Promise.all(roomIds.map((roomId) => host.deleteRoom(roomId)));
}

/** A restored room takes no players, questions or bans, but can be judged and closed. */
const ignoreRestoredRoom = ignoreErrorCode('room_read_only');

/**
 * @param {HostClient} host
 * @param {string} roomId
 * @param {number} roomIndex
 * @param {string[]} playerIds
 */
async function invitePlayers(host, roomId, roomIndex, playerIds) {
  const grants = (await host.createTokens(roomId, playerIds).catch(ignoreRestoredRoom)) ?? [];
  for (const grant of grants) {
    const joinUrl = `${host.url}/play#token=${grant.token}`;
    console.log(JSON.stringify({ room_index: roomIndex, player_id: grant.player_id, join_url: joinUrl }));
  }
  await waitUntil(async () => {
    const room = await host.getRoom(roomId);
    return room.closed || room.player_count >= grants.length;
  });
}

/**
 * @param {HostClient} host
 * @param {string} roomId
 * @param {QuestionPlan[]} plans
 */
async function playQuestions(host, roomId, plans) {
  /** @type {string[]} */
  let wrongPlayerIds = [];
  /** @type {string[] | undefined} */
  let qualifierIds;
  const isKnockOut = plans.some((plan) => plan.qualifier_count !== undefined);
  for (const [index, plan] of plans.entries()) {
    const { body, void_reason, disqualified = [], banned = [], rebound, qualifier_count } = plan;
    const question = index + 1;
    const exclusion = wrongPlayerIds.length > 0 && {
      excluded_players: [...(body.excluded_players ?? []), ...wrongPlayerIds],
    };
    const allowlist = qualifierIds && { allowed_players: qualifierIds };
    const opening = host.openQuestion(roomId, question, { ...body, ...exclusion, ...allowlist });
    // After a restart, a judgement may have changed the qualifiers of a question that was opened before it.
    const opened = await (isKnockOut ? opening.catch(ignoreErrorCode('body_differs')) : opening).catch(
      ignoreRestoredRoom,
    );
    if (!opened && question > (await host.getRoom(roomId)).last_question) return;
    const { winner } = await host.waitForRuling(roomId, question, { limit: 1 });
    // Without the void, the wrong answer would win. A disqualification would pay the runner-up, who has not answered.
    if (rebound) await host.voidQuestion(roomId, question, 'The first to buzz answered wrongly');
    if (!rebound) wrongPlayerIds = [];
    else if (winner !== null) wrongPlayerIds.push(winner);
    if (void_reason) await host.voidQuestion(roomId, question, void_reason);
    for (const playerId of disqualified) await host.disqualifyPlayer(roomId, question, playerId, 'Broke the rules');
    for (const playerId of banned) await host.banPlayer(roomId, playerId, 'Broke the rules').catch(ignoreRestoredRoom);
    if (qualifier_count !== undefined)
      qualifierIds = (await selectQualifiers(host, roomId, question, qualifier_count)) ?? qualifierIds;
  }
}

/**
 * @param {HostClient} host
 * @param {string} roomId
 * @param {QuestionPlan[]} plans At most 16 of them have a picture.
 */
async function announcePictures(host, roomId, plans) {
  const urls = plans.flatMap(({ body }) => Object(body.prompt).sealed_media?.url ?? []);
  if (urls.length === 0) return;
  await host.announceMedia(roomId, urls).catch(ignoreRestoredRoom);
  const deadlineMs = performance.now() + PRELOAD_TIMEOUT_MS;
  await waitUntil(async () => performance.now() > deadlineMs || (await host.getMedia(roomId)).pending_count === 0);
}

/**
 * Disqualifies each rejected winner, so that the next player wins and is checked in turn.
 * @param {HostClient} host
 * @param {string} roomId
 * @param {ReviewQueue} reviewQueue
 * @returns {Promise<boolean>} Whether every doubtful winner is approved, or the room is closed already.
 */
async function applyDecisions(host, roomId, reviewQueue) {
  let isApproved = true;
  for (const review of await listReviews(host, roomId)) {
    const decision = reviewQueue.requestDecision(review);
    if (decision === 'reject')
      await host.disqualifyPlayer(roomId, review.question, review.player_id, 'Rejected in review');
    isApproved &&= decision === 'approve';
  }
  return isApproved || (await host.getRoom(roomId)).closed;
}

/** @param {() => boolean | Promise<boolean>} predicate */
async function waitUntil(predicate) {
  while (!(await predicate())) await sleep(POLL_INTERVAL_MS);
}

import { setTimeout as sleep } from 'node:timers/promises';
import { isDeepStrictEqual } from 'node:util';
import { isAwaitingJoin, issueInvitations } from './invitations.js';
import { listRunnerUpReviews, selectQualifiers } from './knock-out.js';
import { ignoreErrorCode, settleHeldPayouts } from './payouts.js';
import { applyRejection, listReviews } from './reviews.js';
/** @import { HostClient, QuestionBody } from '@fairbuzz/host-client' */
/** @import { Ledger } from './ledger.js' */
/** @import { Review, ReviewQueue } from './reviews.js' */

const POLL_INTERVAL_MS = 1000;
/** One player whose download fails must not stop the show. */
const PRELOAD_TIMEOUT_MS = 30_000;
/** With `max_link_delay_ms`, the time in which a player who lost their connection resends an answer. */
const RECONNECT_ALLOWANCE_MS = 8200;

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
 * Creates the show's unpaid rooms, and saves their IDs before any can close. Only the ledger tells which rooms belong
 * to the show: names are not unique, and a restore loses idempotency keys.
 * @param {HostClient} host
 * @param {Show} show
 * @param {Ledger} ledger
 */
export async function createRooms(host, show, ledger) {
  const roomIds = await Promise.all(
    show.rooms.map(async (_, roomIndex) => {
      const savedId = ledger.roomIds.get(show.id)?.[roomIndex];
      if (savedId && ledger.paidRoomIds.has(savedId)) return savedId;
      const room = await host
        .createRoom({ name: show.id, idempotency_key: `${show.id}:${roomIndex}` })
        .catch(ignoreErrorCode('room_deleted'));
      return room?.room_id ?? savedId ?? null;
    }),
  );
  ledger.commitTransaction({ showId: show.id, roomIds, paidRoomIds: [], payouts: [] });
}

/**
 * Plays all rooms, and deletes them once all are paid. Every call is idempotent, so a restarted backend repeats them.
 * If a room fails, the others are still played and paid, and then the result rejects.
 * @param {HostClient} host
 * @param {Show} show
 * @param {Ledger} ledger
 * @param {ReviewQueue} reviewQueue
 */
export async function runShow(host, show, ledger, reviewQueue) {
  /** @type {Set<string>} */
  const endedRoomIds = new Set();
  const results = await Promise.allSettled(
    show.rooms.map(async ({ players, questions }, roomIndex) => {
      const roomId = ledger.roomIds.get(show.id)?.[roomIndex];
      if (!roomId) return;
      try {
        const room = ledger.paidRoomIds.has(roomId) ? undefined : await host.getRoom(roomId);
        if (room && !room.closed) {
          if (room.last_question === 0) await invitePlayers(host, roomId, roomIndex, players, ledger);
          if (room.last_question === 0) await announcePictures(host, roomId, questions);
          await playQuestions(host, roomId, questions, ledger, reviewQueue);
          await closeAfterReview(host, roomId, room.max_link_delay_ms + RECONNECT_ALLOWANCE_MS, reviewQueue);
        }
      } catch (error) {
        ignoreErrorCode('room_closed', 'room_deleted')(error); // By a moderator or by retention.
      }
      endedRoomIds.add(roomId);
    }),
  );
  const roomIds = [...endedRoomIds];
  await waitUntil(() => {
    settleHeldPayouts(ledger, reviewQueue);
    const isHolding = [...ledger.heldPayouts.values()].some(({ room_id }) => endedRoomIds.has(room_id));
    return !isHolding && roomIds.every((roomId) => ledger.paidRoomIds.has(roomId));
  });
  const errors = results.flatMap((result) => (result.status === 'rejected' ? [result.reason] : []));
  if (errors.length > 0) throw new AggregateError(errors, `${errors.length} rooms of show id=${show.id} failed`);
  await Promise.all(
    roomIds.map((roomId) => host.deleteRoom(roomId).catch(ignoreErrorCode('not_in_backup', 'room_not_found'))),
  );
}

/**
 * Closing a room drops the answers that are still in flight, and one of them may make a winner doubtful. So unless
 * every player responded to every question, the last review starts `lateAnswerWaitMs` after the last ruling.
 * @param {HostClient} host
 * @param {string} roomId
 * @param {number} lateAnswerWaitMs
 * @param {ReviewQueue} reviewQueue
 */
async function closeAfterReview(host, roomId, lateAnswerWaitMs, reviewQueue) {
  /** @type {Set<number>} */
  const incompleteQuestions = new Set();
  let closeAtMs = 0;
  await waitUntil(async () => {
    for await (const { question, outcome } of host.listQuestions(roomId)) {
      if (!outcome) return false; // A moderator has opened another question.
      if (outcome.close_reason === 'all_responded' || incompleteQuestions.has(question)) continue;
      incompleteQuestions.add(question);
      closeAtMs = performance.now() + lateAnswerWaitMs;
    }
    const isWaitOver = performance.now() >= closeAtMs;
    const isApproved = await applyDecisions(host, roomId, reviewQueue, await listReviews(host, roomId));
    if (!isWaitOver || !isApproved) return false;
    return (await host.closeRoom(roomId).then(() => true, ignoreErrorCode('question_open'))) ?? false;
  });
}

/** A restored room takes no players, questions or bans, but can be judged and closed. */
const ignoreRestoredRoom = ignoreErrorCode('room_read_only');

/**
 * @param {HostClient} host
 * @param {string} roomId
 * @param {number} roomIndex
 * @param {string[]} playerIds
 * @param {Ledger} ledger
 */
async function invitePlayers(host, roomId, roomIndex, playerIds, ledger) {
  const grants = (await issueInvitations(host, roomId, playerIds, ledger).catch(ignoreRestoredRoom)) ?? [];
  for (const grant of grants) {
    const joinUrl = `${host.url}/play#token=${grant.token}`;
    console.log(JSON.stringify({ room_index: roomIndex, player_id: grant.player_id, join_url: joinUrl }));
  }
  const invitedIds = new Set(grants.map(({ player_id }) => player_id));
  await waitUntil(async () => (await host.getRoom(roomId)).closed || !(await isAwaitingJoin(host, roomId, invitedIds)));
}

/**
 * @param {HostClient} host
 * @param {string} roomId
 * @param {QuestionPlan[]} plans
 * @param {Ledger} ledger
 * @param {ReviewQueue} reviewQueue
 */
export async function playQuestions(host, roomId, plans, ledger, reviewQueue) {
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
    const opened = await opening.catch(async (error) => {
      if (!isKnockOut || error.code !== 'body_differs') return ignoreRestoredRoom(error);
      const { body: storedBody } = await host.getQuestion(roomId, question);
      if (!isDeepStrictEqual(storedBody?.prompt, body.prompt)) throw error; // A moderator's question.
      // A restart selects other qualifiers after a later judgement or ban. The first selection binds.
      qualifierIds = storedBody?.allowed_players ?? qualifierIds;
      return undefined;
    });
    if (!opened && question > (await host.getRoom(roomId)).last_question) return;
    const { winner } = await host.waitForRuling(roomId, question, { limit: 1 });
    // Without the void, the wrong answer would win. A disqualification would pay the runner-up, who has not answered.
    if (rebound) await host.voidQuestion(roomId, question, 'The first to buzz answered wrongly');
    if (!rebound) wrongPlayerIds = [];
    else if (winner !== null) wrongPlayerIds.push(winner);
    if (void_reason) await host.voidQuestion(roomId, question, void_reason);
    for (const playerId of disqualified) {
      // A player who had no seat at the opening cannot win.
      await host
        .disqualifyPlayer(roomId, question, playerId, 'Broke the rules')
        .catch(ignoreErrorCode('player_not_found'));
    }
    for (const playerId of banned) {
      // Unlike a judgement, a ban can be lifted, so a restart must not repeat it.
      const banId = `${roomId}:${question}:${playerId}`;
      if (ledger.banIds.has(banId)) continue;
      await host.banPlayer(roomId, playerId, 'Broke the rules').catch(ignoreRestoredRoom);
      ledger.commitTransaction({ banId, paidRoomIds: [], payouts: [] });
    }
    if (qualifier_count === undefined) continue;
    qualifierIds = (await waitForQualifiers(host, roomId, question, qualifier_count, reviewQueue)) ?? qualifierIds;
  }
}

/**
 * Returns the result of `selectQualifiers` once it needs no review, so that no rejected player takes a finalist's slot.
 * @param {HostClient} host
 * @param {string} roomId
 * @param {number} question
 * @param {number} count
 * @param {ReviewQueue} reviewQueue
 */
async function waitForQualifiers(host, roomId, question, count, reviewQueue) {
  for (;;) {
    const reviews = (await listReviews(host, roomId)).filter((review) => review.question === question);
    const qualifierIds = await selectQualifiers(host, roomId, question, count);
    // After a restart, the next question may already have its players.
    if (qualifierIds && (await host.getRoom(roomId)).last_question === question)
      reviews.push(...(await listRunnerUpReviews(host, roomId, question, qualifierIds)));
    if (await applyDecisions(host, roomId, reviewQueue, reviews)) return qualifierIds;
    await sleep(POLL_INTERVAL_MS);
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
 * @param {HostClient} host
 * @param {string} roomId
 * @param {ReviewQueue} reviewQueue
 * @param {Review[]} reviews
 * @returns {Promise<boolean>} Whether every review is approved, or the room is closed already.
 */
async function applyDecisions(host, roomId, reviewQueue, reviews) {
  let isApproved = true;
  for (const review of reviews) {
    const decision = reviewQueue.requestDecision(review);
    if (decision === 'reject') await applyRejection(host, review);
    isApproved &&= decision === 'approve';
  }
  return isApproved || (await host.getRoom(roomId)).closed;
}

/** @param {() => boolean | Promise<boolean>} predicate */
export async function waitUntil(predicate) {
  while (!(await predicate())) await sleep(POLL_INTERVAL_MS);
}
